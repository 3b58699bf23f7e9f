"""After the previous release's `backup erase`, an S3 repository must lack that organization, although this release was writing a chunk meanwhile.

The storage delays that write until the erasure has ended. No process fails. With --control, the erasing cluster has this release.
"""
import contextlib
import os
import secrets
import signal
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from local_cluster import Cluster, log_event, run_case, start_cluster
from s3_service_support import BUCKET_URL, Handler, Service, start_s3_cluster, start_service

REPOSITORY = f"{BUCKET_URL}/search"


@contextlib.contextmanager
def start_erasing_cluster(service: Service, binary: str) -> Iterator[Cluster]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1", binary=binary) as cluster:
        node = cluster.nodes[0]
        node.stop_process(signal.SIGTERM)
        node.argv += ["--backup-root", BUCKET_URL]
        node.start_process(service.build_environment())
        assert cluster.wait_until_healthy()
        yield cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    is_held, is_released, marker = threading.Event(), threading.Event(), secrets.token_hex(8)

    def hold_first_chunk(handler: Handler) -> bool:
        if not is_held.is_set() and handler.is_write_of_lines():
            is_held.set()
            is_released.wait(30)
        return False

    def list_keys_with_marker() -> list[str]:
        return [key for key, content in service.objects.items() if marker.encode() in content]

    binary = os.environ["GENSWITCH_BINARY" if is_control else "GENSWITCH_5489277E_BINARY"]
    with start_service() as service, start_s3_cluster(service) as primary, start_erasing_cluster(service, binary) as eraser, ThreadPoolExecutor() as executor:
        primary.put_document("t-1", 1, marker, org="shop")
        assert primary.run_command("backup", "create", REPOSITORY)[0] == 0
        assert list_keys_with_marker()
        primary.put_document("t-2", 1, marker, org="shop")
        service.intercept_request = hold_first_chunk
        backup = executor.submit(primary.run_command, "backup", "create", REPOSITORY)
        assert is_held.wait(20)
        eraser.require_success("DELETE", "/v1/orgs/shop")
        exit_code, output = eraser.run_command("backup", "erase", REPOSITORY, "--org", "shop")
        assert exit_code == 0, output
        is_released.set()
        log_event("backup create:", *backup.result())
        assert primary.run_command("backup", "create", REPOSITORY)[0] == 0
        log_event("backup verify:", *primary.run_command("backup", "verify", REPOSITORY))
        return [], list_keys_with_marker()


if __name__ == "__main__":
    run_case(run_scenario)
