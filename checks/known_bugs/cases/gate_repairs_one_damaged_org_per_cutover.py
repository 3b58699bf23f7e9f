"""Two replicas have one flipped bit in the segments of each of eight organizations. The second cutover must pass.

--control damages only one organization.
"""
import glob
import os
import signal

from local_cluster import Process, log_event, poll_until, run_case, start_cluster

ORGS, DOCUMENT_COUNT, MAX_ATTEMPT_COUNT = [f"org{index}" for index in range(8)], 1500, 12


def format_id(org: str, index: int = DOCUMENT_COUNT // 2) -> str:
    return f"{org}-ticket-{index:05}-" + "x" * 60


def find_segment_files(node: Process, org: str) -> list[str]:
    directory = max(glob.glob(f"{node.get_flag('--data-dir')}/state/replicas/segments/*/*"), key=lambda path: int(os.path.basename(path).split("-")[0]))
    return [path for path in glob.glob(f"{directory}/*.seg") if format_id(org).encode() in open(path, "rb").read() and not os.access(path, os.X_OK)]


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        for org in ORGS:
            cluster.write_bulk([{"op": "put", "org": org, "id": format_id(org, index), "version": 1, "body": f"ticket {index}"} for index in range(DOCUMENT_COUNT)])
        cluster.build_generation("g2")
        for node in cluster.nodes[1:]:
            assert poll_until(lambda: all(find_segment_files(node, org) for org in ORGS), 60), "g2 has no synced segment file"
            node.stop_process(signal.SIGTERM)
            for org in ORGS[:1] if is_control else ORGS:
                damaged_id = format_id(org).encode()
                for path in find_segment_files(node, org):
                    with open(path, "r+b") as segment_file:
                        segment_file.seek(segment_file.read().index(damaged_id))
                        segment_file.write(bytes([damaged_id[0] ^ 1]))
            node.start_process()
            assert cluster.wait_until_healthy()
        statuses: list[int] = []
        while 200 not in statuses and len(statuses) < MAX_ATTEMPT_COUNT:
            statuses.append(cluster.send_request("POST", "/v1/generations/g2/cutover", {})[0])
        log_event(statuses)
        assert statuses[0] != 200, "the background verification found the damage before the gate"
        return {"second_cutover_passes": True}, {"second_cutover_passes": statuses[1] == 200}


if __name__ == "__main__":
    run_case(run_scenario)
