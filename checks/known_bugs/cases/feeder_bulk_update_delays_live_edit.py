"""During an update of 20,000 tickets of 100 KB, another organization's redaction must take effect within 5 s.

--control omits the update.
"""
import time

from local_cluster import poll_until, start_cluster
from postgresql_feeder import run_case_with_database, run_sql, start_feeder

INSERT_ROWS = """
INSERT INTO tickets SELECT 'large', id, 'printer', 'open', 'bob', 'support' FROM generate_series(1, 20000) AS id;
INSERT INTO comments (org, ticket_id, body) SELECT org, id, repeat('The printer is offline again. ', 3400) FROM tickets;
INSERT INTO tickets VALUES ('acme', 1, 'login', 'open', 'ann', 'support');
ANALYZE"""


def run_scenario(is_control: bool) -> tuple[str, str]:
    run_sql("-f", "helpdesk.sql", "-c", INSERT_ROWS, "-f", "outbox.sql", "-c", "INSERT INTO comments (org, ticket_id, body) VALUES ('acme', 1, 'password')")
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "4") as cluster:
        def wait_for_body(body: str, timeout_seconds: float) -> bool:
            return poll_until(lambda: cluster.send_request("GET", "/v1/orgs/acme/documents/ticket-1?user=ann")[1].get("body") == body, timeout_seconds)

        with start_feeder(cluster, f"http://{cluster.routers[0].get_flag('--listen')}"):
            assert wait_for_body("password", 30)
            if not is_control:
                run_sql("-c", "UPDATE tickets SET status = 'closed' WHERE org = 'large'")
            for edit_number in range(6):
                time.sleep(2)
                run_sql("-c", f"UPDATE comments SET body = 'redacted {edit_number}' WHERE org = 'acme'")
                if is_delayed := not wait_for_body(f"redacted {edit_number}", 5):
                    break
    return "is_delayed=False", f"is_delayed={is_delayed}"


if __name__ == "__main__":
    run_case_with_database(run_scenario)
