"""The feeder must drain a backlog of many entries for few keys without a failed statement.

250 tickets are reassigned CHANGE_COUNT times each while no feeder runs. The script inserts the entries that the triggers would add:
an edit and a revocation for each of 500 keys. With --control, each is reassigned 10 times.
"""
import os
import time

from feeder_support import start_database, start_feeder
from local_cluster import log_event, run_case, start_cluster

CHANGE_COUNT = int(os.environ.get("CHANGE_COUNT", 1000))
TIMEOUT_SECONDS = 90


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_database() as database, start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        change_count = 10 if is_control else CHANGE_COUNT
        database.run_sql("INSERT INTO tickets SELECT 'acme', id, 'A ticket', 'open', 'ann', 'support' FROM generate_series(1, 250) AS id")
        database.run_sql(f"""INSERT INTO search_outbox (key, revoked_version, revoked_team, due_time)
            SELECT key, version + revocation, CASE WHEN revocation IS NOT NULL THEN 'support' END, CASE WHEN revocation IS NULL THEN '-infinity' ELSE clock_timestamp() END
            FROM generate_series(1, {change_count}) AS step, search_versions, LATERAL (VALUES (NULL), (2 * step - 1)) AS kinds (revocation) ORDER BY step;
            UPDATE search_versions SET version = version + 2 * {change_count}""")
        with start_feeder(cluster, database):
            start_time = time.monotonic()
            while (entry_count := int(database.run_sql("SELECT count(*) FROM search_outbox"))) and time.monotonic() < start_time + TIMEOUT_SECONDS:
                time.sleep(2)
            log_event(f"{entry_count} entries remain after {time.monotonic() - start_time:.0f} s")
        with open(f"{cluster.directory}/feeder.log") as log_file:
            errors = log_file.read().splitlines()
        log_event(*errors[:3])
        return {"entry_count": 0, "error_count": 0}, {"entry_count": entry_count, "error_count": len(errors)}


if __name__ == "__main__":
    run_case(run_scenario)
