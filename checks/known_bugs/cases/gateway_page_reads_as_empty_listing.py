"""A gateway's HTML page with status 200 must not count as an empty listing.

It answers the first listing of the pending erasures, so the erased organization's chunk would stay. With --control, it answers none.
"""
import threading

from local_cluster import log_event, run_case
from s3_service_support import BUCKET_URL, Handler, start_s3_cluster, start_service

REPOSITORY = f"{BUCKET_URL}/search"


def run_scenario(is_control: bool, page: bytes = b"<html><body>Maintenance</body></html>", content_type: str = "text/html") -> tuple[object, object]:
    has_answered = threading.Event()

    def send_one_page(handler: Handler) -> bool:
        if is_control or has_answered.is_set() or handler.query.get("prefix") != ["search/pending-erasures/"]:
            return False
        has_answered.set()
        handler.send_content(200, page, {"Content-Type": content_type})
        return True

    with start_service() as service, start_s3_cluster(service) as cluster:
        cluster.put_document("t-1", 1, "ticket")
        assert cluster.run_command("backup", "create", REPOSITORY)[0] == 0
        (key, content), = ((key, content) for key, content in service.objects.items() if key.startswith("search/chunks/"))
        cluster.require_success("DELETE", "/v1/orgs/acme")
        service.intercept_request = send_one_page
        exit_code, output = cluster.run_command("backup", "create", REPOSITORY)
        log_event("backup create:", exit_code, output)
        assert is_control or has_answered.is_set()
        return "succeeds with the erased data: False", f"succeeds with the erased data: {exit_code == 0 and service.objects[key] == content}"


if __name__ == "__main__":
    run_case(run_scenario)
