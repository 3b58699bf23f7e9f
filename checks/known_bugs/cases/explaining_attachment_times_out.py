"""The explanation of a ticket with 8 MB of Base64 under the preset `technical` must not run into the timeout.

--control has an attachment of 1 MB.
"""
import base64
import random

from local_cluster import poll_until, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        assert cluster.run_command("rebuild", "--scheme", "technical", "--cutover")[0] == 0
        cluster.put_document("mail", 1, "ticket\n\n" + base64.encodebytes(random.Random(1).randbytes(750_000 if is_control else 6_000_000)).decode())
        assert poll_until(lambda: cluster.summarize_search()[2:] == ("stale=False", [("mail", 1)]), 60)
        request = {"query": "ticket", "user": "ann"}
        score = cluster.require_success("POST", "/v1/orgs/acme/search", request)["hits"][0]["score"]
        status, response = cluster.send_request("POST", "/v1/orgs/acme/documents/mail/explain", request)
        return (200, score), (status, response.get("score"))


if __name__ == "__main__":
    run_case(run_scenario)
