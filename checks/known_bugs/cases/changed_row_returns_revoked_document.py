"""A stopped node's stored ACLs are changed, with valid checksums, back to a revoked user. Its replica must not answer from them.

This is outside the fault model, and the next audit stops the replica. With --control, the checksums are left invalid, as by a disk fault.
"""
import pathlib
import signal

from local_cluster import poll_until, run_case, start_cluster

REVOKED_USER, GRANTED_USER = "Q7ZK4WXJ", "V9HM2BYP"
CHECKSUM_BYTES = 4
# Each organization prefers one replica, by a hash.
ORGS = [f"org{index}" for index in range(40)]


def extend_crc32c(register: int, value: int) -> int:
    register ^= value
    for _ in range(8):
        register = register >> 1 ^ (0x82F63B78 if register & 1 else 0)
    return register


def encode_checksum(register: int) -> bytes:
    """Return the masked form in which Pebble ends a block."""
    checksum = register ^ 0xFFFFFFFF
    return ((checksum >> 15 | checksum << 17) + 0xA282EAD8 & 0xFFFFFFFF).to_bytes(CHECKSUM_BYTES, "little")


def change_table(path: pathlib.Path, updates_checksum: bool) -> None:
    original = path.read_bytes()
    changed = bytearray(original.replace(GRANTED_USER.encode(), REVOKED_USER.encode()))
    offset, original_register, changed_register = 0, 0xFFFFFFFF, 0xFFFFFFFF
    while updates_checksum and offset < len(original):
        original_register, changed_register = extend_crc32c(original_register, original[offset]), extend_crc32c(changed_register, changed[offset])
        offset += 1
        if original[offset:offset + CHECKSUM_BYTES] == encode_checksum(original_register):
            changed[offset:offset + CHECKSUM_BYTES] = encode_checksum(changed_register)
            offset, original_register, changed_register = offset + CHECKSUM_BYTES, 0xFFFFFFFF, 0xFFFFFFFF
    path.write_bytes(changed)


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        for org in ORGS:
            cluster.put_document("ticket", 1, "ticket", allow=[f"user:{REVOKED_USER}"], org=org)
            cluster.require_success("PUT", f"/v1/orgs/{org}/documents/ticket/acl", {"version": 2, "allow": [f"user:{GRANTED_USER}"]})
        node = cluster.nodes[0]
        node.stop_process(signal.SIGTERM)  # It flushes its store.
        tables = [path for path in pathlib.Path(node.get_flag("--data-dir")).rglob("*.sst") if GRANTED_USER.encode() in path.read_bytes()]
        assert tables, "no table has the ACL"
        for path in tables:
            change_table(path, updates_checksum=not is_control)
        node.start_process()
        assert cluster.wait_until_healthy()
        has_leaked = poll_until(lambda: any(cluster.summarize_search(user=REVOKED_USER, org=org)[-1] == [("ticket", 1)] for org in ORGS), 20)
        return "has_leaked=False", f"has_leaked={has_leaked}"


if __name__ == "__main__":
    run_case(run_scenario)
