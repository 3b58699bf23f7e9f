"""`restore activate` must wait for the generations of its backup, or warn, also if one request to the storage stalls.

Backup 2 has a cutover to g2. A low disk pauses the target's build, which would otherwise take hours. The storage delays one read of the
manifest by 4 s, and answers all other requests at once. --control omits the delay.
"""
import os
import shutil
import threading
import time
from unittest import mock

from local_cluster import log_event, poll_until, run_case
from s3_service_support import BUCKET_URL, Handler, start_s3_cluster, start_service
from small_disk_support import enter_mount_namespace, start_cluster_on_tmpfs

# This is between the reserve and twice the reserve.
FREE_BYTES = 450 << 20


def run_scenario(is_control: bool) -> tuple[object, object]:
    with (start_service() as service, mock.patch.dict(os.environ, service.build_environment()),
          start_s3_cluster(service) as primary, start_cluster_on_tmpfs() as target):
        node = target.nodes[0]
        node.stop_process()
        node.set_flag("--backup-root", BUCKET_URL)
        node.start_process()
        assert target.wait_until_healthy()
        url, filler_path = f"{BUCKET_URL}/search", f"{target.directory}/filler"
        primary.put_document("t-1", 1, "printers")
        assert primary.run_command("backup", "create", url)[0] == 0
        assert target.run_command("restore", url)[0] == 0
        with open(filler_path, "wb") as filler_file:
            os.posix_fallocate(filler_file.fileno(), 0, shutil.disk_usage(target.directory).free - FREE_BYTES)
        time.sleep(5)
        assert primary.run_command("rebuild", "--scheme", "english", "--cutover")[0] == 0
        assert primary.run_command("backup", "create", url)[0] == 0
        expected = primary.summarize_search("printer")
        assert target.run_command("restore", url)[0] == 0
        assert target.require_success("GET", "/v1/generations/g2")["state"] != "ready"

        delayed_keys: list[str] = []

        def delay_first_manifest_read(handler: Handler) -> bool:
            if handler.key.startswith("search/backups/") and not delayed_keys:
                delayed_keys.append(handler.key)
                time.sleep(0 if is_control else 4)
            return False

        service.intercept_request = delay_first_manifest_read
        removal = threading.Timer(6, os.remove, [filler_path])
        removal.start()
        exit_code, output = target.run_command("restore", "activate", "--timeout", "60s")
        removal.join()
        log_event("restore activate:", exit_code, output, delayed_keys)
        assert delayed_keys and exit_code == 0
        assert poll_until(lambda: target.require_success("GET", "/v1/generations/g2")["state"] in ("ready", "active"), 30)
        return expected, expected if "route" in output else target.summarize_search("printer")


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(run_scenario)
