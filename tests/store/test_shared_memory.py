"""The file of a site's seal outlasts its process, and an unusable one stops nothing."""

from replayhub.store.shared_memory import get_seal_path, open_shared_memory


def test_next_process_reads_the_last_write(tmp_path):
    with open_shared_memory(tmp_path / "seal") as file:
        assert file.read_bytes() == b""
        file.write_bytes(b"a longer value")
        file.write_bytes(b"value")
    with open_shared_memory(tmp_path / "seal") as file:
        assert file.read_bytes() == b"value"


def test_link_or_missing_directory_gives_no_file(tmp_path):
    (target := tmp_path / "target").write_bytes(b"other data")
    (tmp_path / "symbolic").symlink_to(target)
    (tmp_path / "hard").hardlink_to(target)
    for name in "symbolic", "hard", "missing/seal":
        with open_shared_memory(tmp_path / name) as file:
            assert file is None
    assert target.read_bytes() == b"other data"


def test_copy_of_a_site_in_another_directory_has_its_own_seal(tmp_path):
    (tmp_path / "link").symlink_to(original := tmp_path / "original" / "site-1")
    assert get_seal_path("network", original) == get_seal_path("network", tmp_path / "link")
    assert get_seal_path("network", original) != get_seal_path("network", tmp_path / "copy" / "site-1")
