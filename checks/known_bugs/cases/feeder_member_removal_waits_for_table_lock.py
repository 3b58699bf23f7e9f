"""The feeder must remove a leaving member at once, even while maintenance locks the table of comments.

The lock is the one that VACUUM FULL or ALTER TABLE holds. --control takes no lock.
"""
import subprocess

from feeder_support import start_database, start_feeder
from local_cluster import poll_until, run_case, start_cluster

TIMEOUT_SECONDS = 20


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    with start_database() as database, start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster, start_feeder(cluster, database):
        database.run_sql("INSERT INTO tickets VALUES ('acme', 1, 'A ticket', 'open', 'carol', 'support'); INSERT INTO team_members VALUES ('acme', 'support', 'bob')")
        assert database.wait_until_outbox_is_empty() and poll_until(lambda: cluster.summarize_search(user="bob")[3], 10)
        with subprocess.Popen(["psql", database.url, "-XAtq", "-v", "ON_ERROR_STOP=1"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as maintenance:
            assert maintenance.stdin and maintenance.stdout
            print("BEGIN;", "" if is_control else "LOCK TABLE comments IN ACCESS EXCLUSIVE MODE;", "SELECT 1;", file=maintenance.stdin, flush=True)
            assert maintenance.stdout.readline() == "1\n"
            database.run_sql("DELETE FROM team_members")
            poll_until(lambda: not cluster.summarize_search(user="bob")[3], TIMEOUT_SECONDS)
            return [], [document_id for document_id, _ in cluster.summarize_search(user="bob")[3]]


if __name__ == "__main__":
    run_case(run_scenario)
