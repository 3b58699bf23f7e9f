"""A backlog of many entries for few keys must not keep the feeder from sending any change.

500 tickets change CHANGE_COUNT times each while no feeder runs. Then another organization creates a ticket. With --control, each changes 10 times.
The script inserts the entries that the triggers would add. USES_TRIGGERS=1 runs the updates instead, which takes about 6 minutes.
"""
import os
import subprocess

from feeder_support import start_database, start_feeder
from local_cluster import log_event, poll_until, run_case, start_cluster

CHANGE_COUNT = int(os.environ.get("CHANGE_COUNT", 3000))
TIMEOUT_SECONDS = 240


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_database() as database, start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        database.run_sql("INSERT INTO tickets SELECT 'acme', id, 'A ticket', 'open', 'ann', 'support' FROM generate_series(1, 500) AS id")
        change_count = 10 if is_control else CHANGE_COUNT
        if os.environ.get("USES_TRIGGERS"):
            statements = "".join(f"UPDATE tickets SET status = 'step {index}';\n" for index in range(change_count))
            subprocess.run(["psql", database.url, "-Xq", "-v", "ON_ERROR_STOP=1"], input=statements, text=True, check=True)
        else:
            database.run_sql(f"INSERT INTO search_outbox (key) SELECT key FROM generate_series(1, {change_count}) AS step, search_versions ORDER BY step")
        log_event("outbox entries:", database.run_sql("SELECT count(*) FROM search_outbox"))
        with start_feeder(cluster, database):
            is_sent = poll_until(lambda: cluster.summarize_search()[3], TIMEOUT_SECONDS / 2)
            database.run_sql("INSERT INTO tickets VALUES ('other', 1, 'A ticket', 'open', 'ann', 'support')")
            is_other_sent = poll_until(lambda: cluster.summarize_search(org="other")[3], TIMEOUT_SECONDS / 2)
            is_sent = is_sent or bool(cluster.summarize_search()[3])
            log_event("outbox entries:", database.run_sql("SELECT count(*) FROM search_outbox"))
        with open(f"{cluster.directory}/feeder.log") as log_file:
            print(log_file.read()[-800:])
        return {"acme": True, "other": True}, {"acme": is_sent, "other": is_other_sent}


if __name__ == "__main__":
    run_case(run_scenario)
