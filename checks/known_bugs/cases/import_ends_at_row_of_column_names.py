"""A valid CSV row whose ID and other cells are usual column names must not end the import.

--control adds a digit to its ID.
"""
from local_cluster import log_event, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[str, str]:
    document_id = "case2" if is_control else "case"
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        text = f"id,title,body\n1,VPN,Reset the token.\n{document_id},Subject,Notes\n"
        log_event(*cluster.run_command("import", "-", "--format", "csv", "--org", "acme", "--allow", "everyone", input=text))
        cluster.require_success("GET", "/v1/orgs/acme/documents/1?user=ann")
        status, response = cluster.send_request("GET", f"/v1/orgs/acme/documents/{document_id}?user=ann")
        assert status in (200, 404), (status, response)
        return "status=200", f"status={status}"


if __name__ == "__main__":
    run_case(run_scenario)
