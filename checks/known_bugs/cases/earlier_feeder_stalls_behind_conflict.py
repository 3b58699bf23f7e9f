"""After the cluster's upgrade, a put with a lasting conflict must not keep the previous release's feeder from adding a member.

The organization is split. With --control, the cluster runs the previous release too.
"""
import os

from feeder_support import start_database, start_feeder, use_previous_feeder
from local_cluster import log_event, poll_until, run_case, start_cluster

PREVIOUS_BINARY = os.environ["GENSWITCH_5489277E_BINARY"]
TICKET_COUNT = 8
TIMEOUT_SECONDS = 45


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_database() as database, start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1", binary=PREVIOUS_BINARY if is_control else None) as cluster:
        # Another writer has used the version that the database issues for these tickets.
        database.run_sql(f"INSERT INTO tickets (org, id, subject, requester, team) SELECT 'acme', id, 'printer', 'ann', 'agents' FROM generate_series(1, {TICKET_COUNT}) id")
        database.run_sql("INSERT INTO team_members VALUES ('acme', 'billing', 'bob')")
        for ticket_id in range(1, TICKET_COUNT + 1):
            version = int(database.run_sql(f"SELECT version FROM search_versions WHERE key = ARRAY['ticket', 'acme', '{ticket_id}']"))
            cluster.put_document(f"ticket-{ticket_id}", version, "other text", ["user:ann"])
        cluster.put_document("invoice", 1, "invoice", ["group:billing"])
        cluster.require_success("POST", "/v1/orgs/acme/split", {"partitions": 4})
        with start_feeder(cluster, database):
            has_access = poll_until(lambda: cluster.send_request("GET", "/v1/orgs/acme/documents/invoice?user=bob")[0] == 200, TIMEOUT_SECONDS)
        with open(f"{cluster.directory}/feeder.log") as log_file:
            log_lines = log_file.readlines()
        log_event(len(log_lines), "log lines, the last withheld ones:", [line.strip() for line in log_lines if "withheld" in line][-2:])
        assert any("version_conflict" in line for line in log_lines)
        return {"new_member_has_access": True}, {"new_member_has_access": has_access}


if __name__ == "__main__":
    with use_previous_feeder():
        run_case(run_scenario)
