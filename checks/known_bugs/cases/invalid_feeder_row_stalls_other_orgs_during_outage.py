"""While one organization's partition is unavailable, an invalid row must not keep the feeder from sending another organization's ticket.

One transaction adds a member without an organization's name, one of the unavailable organization, and that ticket. --control omits the first.
"""
from feeder_support import start_database, start_feeder
from local_cluster import log_event, poll_until, run_case, start_cluster

# The feeder's first request lasts a minute.
TIMEOUT_SECONDS = 100


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_database() as database, start_cluster("--nodes", "6", "--routers", "1", "--partitions", "12") as cluster:
        partition_by_org = {org: int(cluster.put_document("probe", 1, "text", org=org)["position"][-8:], 16) for org in (f"org-{index}" for index in range(40))}
        addresses_by_partition = {partition["id"]: {replica["address"] for replica in partition["replicas"]}
                                  for partition in cluster.require_success("GET", "/v1/cluster")["partitions"]}
        stopped_addresses = set(sorted(addresses_by_partition[partition_by_org["org-0"]])[:2])
        available_org = next(org for org, partition in partition_by_org.items() if not stopped_addresses <= addresses_by_partition[partition])
        for node in cluster.nodes:
            if node.get_flag("--listen") in stopped_addresses:
                node.stop_process()
        assert poll_until(lambda: cluster.send_request("GET", f"/v1/orgs/{available_org}/documents/probe")[0] == 200, 30)
        insert_ticket = "INSERT INTO tickets (org, id, subject, requester, team) VALUES ('{}', 1, 'printer', 'ann', 'agents');".format
        database.run_sql(("" if is_control else "INSERT INTO team_members VALUES ('', 'agents', 'bob');")
                         + "INSERT INTO team_members VALUES ('org-0', 'agents', 'bob');" + insert_ticket(available_org))
        with start_feeder(cluster, database):
            is_sent = poll_until(lambda: cluster.send_request("GET", f"/v1/orgs/{available_org}/documents/ticket-1")[0] == 200, TIMEOUT_SECONDS)
        log_event("outbox:", database.run_sql("SELECT key, attempt_count FROM search_outbox").split())
        return {"is_sent": True}, {"is_sent": is_sent}


if __name__ == "__main__":
    run_case(run_scenario)
