"""`backup verify` must report an erased organization's chunk that has reached the storage after the erasure.

The storage holds the first write of a chunk until its node has been killed and the erasure has ended. The write is unconditional, like that of an earlier release.
With --control, the storage discards it.
"""
import contextlib
import threading
from collections.abc import Iterator

from local_cluster import Cluster, log_event, poll_until, run_case
from s3_service_support import BUCKET_URL, Handler, Service, start_s3_cluster, start_service

REPOSITORY = f"{BUCKET_URL}/search"
# zstd stores a text without repetitions verbatim in a chunk of this size.
SECRET = "Zq8Lm3Xv7Kp1Wd5Rb9Tn2Hc6Yf4Gs0J"


@contextlib.contextmanager
def start_cluster_with_late_chunk(is_control: bool, is_unconditional: bool) -> Iterator[tuple[Cluster, Service]]:
    held_keys: list[str] = []
    is_released, is_answered = threading.Event(), threading.Event()

    def hold_first_chunk(handler: Handler) -> bool:
        if held_keys or not handler.is_write_of_lines():
            return False
        held_keys.append(handler.key)
        is_released.wait()
        if is_unconditional:
            del handler.headers["If-Match"]
        handler.send_content = lambda *arguments: is_answered.set()
        return is_control

    with start_service() as service, start_s3_cluster(service) as cluster:
        cluster.put_document("t-1", 1, SECRET)
        service.intercept_request = hold_first_chunk
        cluster.send_request("PUT", "/v1/backup-tasks/interrupted", {"action": "create", "url": REPOSITORY})
        assert poll_until(lambda: held_keys, 20)
        cluster.nodes[0].stop_process()
        cluster.nodes[0].start_process(service.build_environment())
        assert cluster.wait_until_healthy()
        assert cluster.run_command("backup", "create", REPOSITORY)[0] == 0
        assert any(SECRET.encode() in content for content in list(service.objects.values()))
        cluster.require_success("DELETE", "/v1/orgs/acme")
        assert cluster.run_command("backup", "create", REPOSITORY)[0] == 0
        is_released.set()
        assert is_control or is_answered.wait(10)
        yield cluster, service


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster_with_late_chunk(is_control, is_unconditional=True) as (cluster, _):
        exit_code, output = cluster.run_command("backup", "verify", REPOSITORY)
        log_event("backup verify:", exit_code, output)
        assert cluster.run_command("backup", "erase", REPOSITORY, "--org", "acme")[0] == 0
        return [0 if is_control else 1, 0], [exit_code, cluster.run_command("backup", "verify", REPOSITORY)[0]]


if __name__ == "__main__":
    run_case(run_scenario)
