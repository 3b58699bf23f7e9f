"""After the cluster's upgrade, one invalid row must not keep the previous release's feeder from sending valid rows.

The feeder is built from the repository's history. With --control, the cluster runs the previous release too.
"""
import os

from feeder_support import start_database, start_feeder, use_previous_feeder
from local_cluster import log_event, poll_until, run_case, start_cluster

PREVIOUS_BINARY = os.environ["GENSWITCH_5489277E_BINARY"]
TICKET_COUNT = 20
TIMEOUT_SECONDS = 60


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_database() as database, start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1", binary=PREVIOUS_BINARY if is_control else None) as cluster:
        def count_readable_documents() -> int:
            return sum(cluster.send_request("GET", f"/v1/orgs/acme/documents/ticket-{ticket_id}?user=ann")[0] == 200 for ticket_id in range(1, TICKET_COUNT + 1))

        with start_feeder(cluster, database):
            database.run_sql(f"INSERT INTO tickets (org, id, subject, requester, team) SELECT 'acme', id, 'printer', 'ann', 'agents' FROM generate_series(1, {TICKET_COUNT}) id")
            assert database.wait_until_outbox_is_empty() and count_readable_documents() == TICKET_COUNT
            # One transaction adds an agent with an empty name, and edits valid tickets.
            database.run_sql("INSERT INTO team_members VALUES ('acme', 'billing', ''); UPDATE tickets SET subject = 'scanner'")
            poll_until(lambda: database.run_sql("SELECT count(*) FROM search_outbox") == "1", TIMEOUT_SECONDS)
            log_event("outbox entries:", database.run_sql("SELECT count(*) FROM search_outbox"))
            with open(f"{cluster.directory}/feeder.log") as log_file:
                log_lines = log_file.readlines()
            log_event(len(log_lines), "log lines, the last:", log_lines[-1].strip())
            assert any("invalid_request" in line for line in log_lines)
            return {"readable_count": TICKET_COUNT}, {"readable_count": count_readable_documents()}


if __name__ == "__main__":
    with use_previous_feeder():
        run_case(run_scenario)
