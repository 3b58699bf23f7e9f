"""One flipped bit in a segment file of one replica fails a cutover, which reports intact documents as deleted or superseded.

--control restarts the node without the flipped bit.
"""
import glob
import os
import signal

from local_cluster import log_event, poll_until, run_case, start_cluster

DOCUMENT_COUNT = 3000


def format_id(index: int) -> str:
    return f"ticket-{index:05}-" + "x" * 60


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--partitions", "1") as cluster:
        cluster.write_bulk([{"op": "put", "org": "acme", "id": format_id(index), "version": 1, "body": f"ticket {index}", "acl": {"version": 1, "allow": ["everyone"]}}
                            for index in range(DOCUMENT_COUNT)])
        cluster.build_generation("g2")
        node, damaged_id = cluster.nodes[2], format_id(DOCUMENT_COUNT // 2).encode()

        def find_segment_files() -> list[str]:
            directory = max(glob.glob(f"{node.get_flag('--data-dir')}/state/replicas/segments/*/*"), key=lambda path: int(os.path.basename(path).split("-")[0]))
            return [path for path in glob.glob(f"{directory}/*.seg") if damaged_id in open(path, "rb").read() and not os.access(path, os.X_OK)]

        assert poll_until(find_segment_files, 60), "g2 has no synced segment file"
        node.stop_process(signal.SIGTERM)
        for path in [] if is_control else find_segment_files():
            with open(path, "r+b") as segment_file:
                segment_file.seek(segment_file.read().index(damaged_id))
                segment_file.write(bytes([damaged_id[0] ^ 1]))
        node.start_process()
        assert cluster.wait_until_healthy()
        assert "index failure" not in open(node.log_path).read(), "the background verification found the damage before the gate"
        status, response = cluster.send_request("POST", "/v1/generations/g2/cutover", {})
        details = [check["detail"] for check in response.get("checks", []) if not check["passed"]]
        log_event(status, str(details)[:400])
        log_event("the node logged the damage:", "damaged" in open(node.log_path).read())
        log_event("the next cutover:", cluster.send_request("POST", "/v1/generations/g2/cutover", {})[0])
        return {"reports_deleted_texts": False}, {"reports_deleted_texts": any("holds a deleted" in detail for detail in details)}


if __name__ == "__main__":
    run_case(run_scenario)
