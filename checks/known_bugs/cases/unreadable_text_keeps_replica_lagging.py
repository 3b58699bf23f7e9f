"""One text is damaged on every replica, and another organization is erased while a node is stopped. That node must catch up.

--control leaves the text intact on the stopped node.
"""
import pathlib
import secrets
import signal
import time

from local_cluster import log_event, poll_until, run_case, start_cluster


def flip_bit(data_directory: str, content: bytes) -> None:
    paths = [path for path in pathlib.Path(f"{data_directory}/state/replicas/store/texts").iterdir() if content in path.read_bytes()]
    assert paths, "no text file has the content"
    for path in paths:
        with open(path, "r+b") as text_file:
            text_file.seek(text_file.read().find(content))
            text_file.write(bytes([content[0] ^ 1]))


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        damaged_word = secrets.token_hex(12)
        cluster.put_document("old", 1, f"ticket {damaged_word}")
        for org in ("leaving", "shop"):
            cluster.put_document("ticket", 1, "ticket", org=org)
        for node in cluster.nodes:
            node.stop_process(signal.SIGTERM)  # It flushes its store and its segments.
            node.start_process()
            assert cluster.wait_until_healthy()
        cluster.nodes[2].stop_process(signal.SIGTERM)
        for node in cluster.nodes[:2 if is_control else 3]:
            flip_bit(node.get_flag("--data-dir"), damaged_word.encode())
        cluster.require_success("DELETE", "/v1/orgs/leaving")
        poll_until(lambda: all("removed deleted data" in open(node.log_path).read() for node in cluster.nodes[:2]), 40)
        time.sleep(3)
        cluster.nodes[2].start_process()
        is_healthy = cluster.wait_until_healthy(60)
        log_event(cluster.run_command("cluster")[1].splitlines()[-1])
        cluster.nodes[1].stop_process(signal.SIGTERM)

        def revoke_access() -> int:
            return cluster.send_request("PUT", "/v1/orgs/shop/documents/ticket/acl", {"version": 2, "allow": []})[0]

        poll_until(lambda: revoke_access() == 200, 15)
        return {"is_healthy": True, "revocation_status": 200}, {"is_healthy": is_healthy, "revocation_status": revoke_access()}


if __name__ == "__main__":
    run_case(run_scenario)
