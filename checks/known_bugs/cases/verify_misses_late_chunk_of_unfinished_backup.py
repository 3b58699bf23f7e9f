"""`backup verify` must report an erased organization's chunk that has reached the storage after `backup erase`.

The storage holds a chunk of backup 2 until its node has been killed and the erasure has ended. No backup follows.
The write is unconditional, like that of an earlier release.
With --control, backup 2 is completed before the verification.
"""
import threading

from local_cluster import log_event, poll_until, run_case
from s3_service_support import BUCKET_URL, Handler, start_s3_cluster, start_service

REPOSITORY = f"{BUCKET_URL}/search"


def run_scenario(is_control: bool) -> tuple[object, object]:
    held_keys: list[str] = []
    is_released, is_answered = threading.Event(), threading.Event()

    def hold_first_chunk(handler: Handler) -> bool:
        if not held_keys and handler.is_write_of_lines():
            held_keys.append(handler.key)
            is_released.wait()
            del handler.headers["If-Match"]
            handler.send_content = lambda *arguments: is_answered.set()
        return False

    with start_service() as service, start_s3_cluster(service) as cluster:
        cluster.put_document("t-1", 1, "ticket")
        assert cluster.run_command("backup", "create", REPOSITORY)[0] == 0
        cluster.put_document("t-2", 1, "ticket")
        service.intercept_request = hold_first_chunk
        cluster.send_request("PUT", "/v1/backup-tasks/interrupted", {"action": "create", "url": REPOSITORY})
        assert poll_until(lambda: held_keys, 20)
        cluster.nodes[0].stop_process()
        cluster.nodes[0].start_process(service.build_environment())
        assert cluster.wait_until_healthy()
        cluster.require_success("DELETE", "/v1/orgs/acme")
        assert cluster.run_command("backup", "erase", REPOSITORY, "--org", "acme")[0] == 0
        if is_control:
            assert cluster.run_command("backup", "create", REPOSITORY)[0] == 0
        is_released.set()
        assert is_answered.wait(10)
        exit_code, output = cluster.run_command("backup", "verify", REPOSITORY)
        log_event("backup verify:", exit_code, output, "late chunk:", held_keys[0])
        return 1, exit_code


if __name__ == "__main__":
    run_case(run_scenario)
