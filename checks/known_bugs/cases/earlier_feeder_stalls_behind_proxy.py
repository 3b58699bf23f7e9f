"""Behind a proxy that replaces User-Agent, one invalid row must not keep the previous release's feeder from sending valid rows.

--control connects to the router directly.
"""
import pathlib

from bulk_line_support import SINGLE_NODE_FLAGS
from earlier_import_behind_proxy_exposes_text import start_proxy
from feeder_support import start_database, start_feeder, use_previous_feeder
from local_cluster import log_event, poll_until, run_case, start_cluster

TICKET_COUNT = 20


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_database() as database, start_cluster(*SINGLE_NODE_FLAGS) as cluster, start_proxy(cluster) as proxy_url, \
            start_feeder(cluster, database, None if is_control else proxy_url):
        database.run_sql(f"INSERT INTO tickets (org, id, subject, requester, team) SELECT 'acme', id, 'printer', 'ann', 'agents' FROM generate_series(1, {TICKET_COUNT}) id")
        assert database.wait_until_outbox_is_empty()
        # One transaction adds an agent with an empty name, and edits valid tickets.
        database.run_sql("INSERT INTO team_members VALUES ('acme', 'billing', ''); UPDATE tickets SET subject = 'scanner'")
        poll_until(lambda: database.run_sql("SELECT count(*) FROM search_outbox") == "1", 15)
        log_lines = pathlib.Path(cluster.directory, "feeder.log").read_text().splitlines()
        log_event(len(log_lines), "log lines, the last:", log_lines[-1])
        assert any("invalid_request" in line for line in log_lines)
        return {"outbox_entry_count": 1}, {"outbox_entry_count": int(database.run_sql("SELECT count(*) FROM search_outbox"))}


if __name__ == "__main__":
    with use_previous_feeder():
        run_case(run_scenario)
