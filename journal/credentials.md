# Credentials without a coordinator

**Problem.** Tokens and certificates must renew at hospitals where the operator cannot log in, and a join code must work
once, although hubs never vote. The options below were compared by counterexample, not by measurement.

| Question | Option | Outcome |
|---|---|---|
| Renewal | Rewrite the node's `Credential` | Rejected: the last writer wins, so a renewal in a partition can undo a reissue, or drop a token in use. |
| | Void the old token at once | Rejected: every earlier backup is locked out. |
| | One setting for each token, tied to the credential's first token | Chosen. A renewal writes no key that an operator writes. |
| When to change tokens | Once the record is in effect | Rejected: two hubs that renew on opposite sides of a partition refuse each other afterwards. |
| | Once every hub accepts it, or at half of the lifetime | Chosen. |
| Single use | Any hub redeems, and the merge picks a winner | Rejected: both holders can read all segments during a partition. |
| | Only the hub named in the code redeems | Chosen. If that hub is lost, the operator prints another code. |
| Hub certificates | Copy the CA key to the hubs | Rejected: any hub could pose as any other. |
| | A name-constrained issuer for each hub | Chosen. It lies beside the server's key, so renewal prevents an outage but does not limit a theft. |

**Wrong guesses.**

- The first token lifetime was 365 days. A fault test runs hubs whose clocks are 400 days off, and they would have
  refused every token. The lifetime is now the certificate's, 825 days, and `accept_expired_tokens` covers the rest.
- Provisioned sites never renewed: their first credential is in the hubs' directories and in no catalog record, so they
  did not know its expiry. A test with shifted clocks found it.
- `mincore` seemed to tell any agent whether mapped pages were still the verified ones. For a file that the caller
  neither owns nor may write, Linux reports every page as cached. Agents of another user therefore hash what they map.

## The agents' token during a recovery

A site that is restored from a backup learns of replaced tokens only at the end of its recovery. Until then, a leaked token
could publish and discard.

| Option | Outcome |
|---|---|
| Accept writes, and undo them if the token proves to be replaced | Rejected: a discard cannot be undone. |
| Refuse only if the restored catalog records that token | Rejected: it misses credentials that are restored without their data directory. |
| Refuse writes during every recovery, unless the token was reissued since the process started | Chosen. A recovering site that is cut off now queues nothing for its running agents. |

A review found the remaining path: a request was authenticated only before its body arrived.
