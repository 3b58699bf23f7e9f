"""A concatenated CSV export whose header has no usual column name must not be read under the first export's header.

--control imports the second export by itself.
"""
from local_cluster import log_event, run_case, start_cluster

FIRST_EXPORT = "id,title,body\n1,VPN,Reset the token.\n"
SECOND_EXPORT = "Tunnus,Aihe,Muistiinpano\n2,Refund,Suspected fraud\n"
FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster(*FLAGS) as cluster:
        for text in FIRST_EXPORT, SECOND_EXPORT if is_control else FIRST_EXPORT + SECOND_EXPORT:
            log_event(*cluster.run_command("import", "-", "--format", "csv", "--org", "acme", "--allow", "everyone", input=text))
        cluster.require_success("GET", "/v1/orgs/acme/documents/1?user=ann")
        status, response = cluster.send_request("GET", "/v1/orgs/acme/documents/2?user=ann")
        assert status in (200, 404), (status, response)
        return "document 2 has body=None", f"document 2 has body={response.get('body')!r}"


if __name__ == "__main__":
    run_case(run_scenario)
