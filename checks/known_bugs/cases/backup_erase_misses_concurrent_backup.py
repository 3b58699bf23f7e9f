"""After `backup erase` has succeeded, no object of the repository may have the organization's text.

One write of that command reaches the storage late, while the former primary takes an increment and a full backup. --control takes them before the command.
"""
import threading
from concurrent.futures import ThreadPoolExecutor

from local_cluster import log_event, run_case
from s3_service_support import BUCKET_URL, Handler, start_s3_cluster, start_service

REPOSITORY = f"{BUCKET_URL}/search"
SECRET = "zqxjkvwvbnmqplokij"


def run_scenario(is_control: bool) -> tuple[object, object]:
    write_started, write_released = threading.Event(), threading.Event()

    def delay_permanent_record(handler: Handler) -> bool:
        if handler.command == "PUT" and "/erasures/000000000000-" in handler.key:
            write_started.set()
            write_released.wait(30)
        return False

    with start_service() as service, start_s3_cluster(service) as primary, start_s3_cluster(service) as standby, ThreadPoolExecutor() as executor:
        def take_backups() -> None:
            for flags in [], ["--full"]:
                assert primary.run_command("backup", "create", REPOSITORY, *flags)[0] == 0

        def list_keys_with_secret() -> list[str]:
            return [key for key, content in list(service.objects.items()) if SECRET.encode() in content]

        primary.put_document("contract", 1, SECRET, org="shop")
        assert primary.run_command("backup", "create", REPOSITORY)[0] == 0 and list_keys_with_secret()
        assert standby.run_command("restore", REPOSITORY, "--follow")[0] == 0 and standby.run_command("restore", "activate")[0] == 0
        standby.require_success("DELETE", "/v1/orgs/shop")
        if is_control:
            take_backups()
        service.intercept_request = delay_permanent_record
        erasure = executor.submit(standby.run_command, "backup", "erase", REPOSITORY, "--org", "shop")
        assert write_started.wait(20)
        if not is_control:
            take_backups()
        write_released.set()
        log_event("backup erase:", erasure.result())
        assert erasure.result()[0] == 0
        # A further backup would complete a pending erasure.
        assert primary.run_command("backup", "create", REPOSITORY)[0] == 0
        log_event("backup verify:", standby.run_command("backup", "verify", REPOSITORY))
        return [], list_keys_with_secret()


if __name__ == "__main__":
    run_case(run_scenario)
