#!/usr/bin/env bash
# Publishes one segment, and pulls the segments of other agents into OUTPUT_DIRECTORY. Needs curl and jq.
# Python only reads the kit and computes BLAKE3 hashes, as `b3sum --no-names` does.
set -euo pipefail
usage="Usage: curl.sh KIT AGENT OUTPUT_DIRECTORY"
kit=${1:?$usage} agent=${2:?$usage} output_directory=${3:?$usage}

kit_json=$(python3 -c 'import json, sys, tomllib; print(json.dumps(tomllib.load(sys.stdin.buffer)))' < "$kit")
url=$(jq -r 'first(.urls[])' <<< "$kit_json")
work_directory=$(mktemp -d)
trap 'rm -r "$work_directory"' EXIT
jq -r .ca_certificate <<< "$kit_json" > "$work_directory/ca.pem"
jq -r '"Authorization: Bearer " + .token' <<< "$kit_json" > "$work_directory/headers"  # Not visible in `ps`.

compute_hash() { python3 -c 'import blake3, sys; print(blake3.blake3(sys.stdin.buffer.read()).hexdigest())' < "$1"; }
send_request() { curl -sS --fail --cacert "$work_directory/ca.pem" -H "@$work_directory/headers" "$url/v1/$1" "${@:2}"; }
post_json() { send_request "$1" -H 'Content-Type: application/json' -d "$2"; }

# Publish. A segment is a safetensors file with a canonical header, padded to a multiple of 8 bytes. Its ID is its hash.
header='{"__metadata__":{"format":"replayhub/1","task":"curl"},"action":{"dtype":"U8","shape":[16],"data_offsets":[0,16]}}'
{ printf '\x78\0\0\0\0\0\0\0%-120s' "$header"; head -c 16 /dev/urandom; } > "$work_directory/segment"  # 0x78 = 120
published_id=$(compute_hash "$work_directory/segment")
send_request "segments/$published_id?agent=$agent" -T "$work_directory/segment" > /dev/null
status=$(post_json get-receipts "{\"ids\": [\"$published_id\"], \"wait_seconds\": 30}" | jq -r '.[0]')
echo "$status $published_id"

# Pull. Opening a session fences any other process that uses the agent's name.
session="\"agent\": \"$agent\", \"session\": \"$(cat /proc/sys/kernel/random/uuid)\""
post_json open-agent "{$session}" > /dev/null
mkdir -p "$output_directory"
batch_number=1
while true; do
    batch=$(post_json pull "{$session, \"pull_number\": 1, \"batch_number\": $batch_number, \"wait_seconds\": 10}")
    segment_ids=$(jq -r '.deliveries[].segment.id' <<< "$batch")
    if [[ -z $segment_ids ]]; then
        [[ $(jq '.is_finished and .lost_count == 0' <<< "$batch") == true ]] && break
        echo "Some segments are pending. Run again." >&2; exit 1
    fi
    for segment_id in $segment_ids; do
        path=$output_directory/$segment_id.safetensors
        send_request "segments/$segment_id" -o "$path.tmp"
        [[ $(compute_hash "$path.tmp") == "$segment_id" ]] || { echo "Wrong hash: $path.tmp. Run again." >&2; exit 1; }
        mv "$path.tmp" "$path"
        sync "$path" "$output_directory"
        echo "pulled $segment_id"
    done
    # The batch is verified and durable, so it may be committed. After an earlier exit it would be delivered again.
    batch_number=$(jq .next_batch_number <<< "$batch")
    post_json commit "{$session, \"batch_number\": $batch_number}" > /dev/null
done
[[ $status == saved ]] || { echo "Segment $published_id is $status, not saved." >&2; exit 1; }
