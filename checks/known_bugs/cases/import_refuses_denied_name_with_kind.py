"""A CSV row that denies the one group workgroup:sales must be imported.

--control writes the cell as a JSON array.
"""
from local_cluster import log_event, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        cell = '"[""group:workgroup:sales""]"' if is_control else "group:workgroup:sales"
        text = f"id,title,allow,deny\n1,VPN,everyone,\n2,Refund,everyone,{cell}\n"
        log_event(*cluster.run_command("import", "-", "--format", "csv", "--org", "acme", input=text))
        cluster.require_success("GET", "/v1/orgs/acme/documents/1")
        return "status=200", f"status={cluster.send_request('GET', '/v1/orgs/acme/documents/2')[0]}"


if __name__ == "__main__":
    run_case(run_scenario)
