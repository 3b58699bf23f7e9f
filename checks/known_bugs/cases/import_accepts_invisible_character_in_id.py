"""A CSV row whose ID has an invisible character must be invalid, since it would update another document than the intended one.

The row takes t-17 away from everyone. Its ID ends with U+200E, as after a paste. --control uses U+200B.
"""
from pathlib import Path

from local_cluster import run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[int, int]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        cluster.put_document("t-17", 1, "A ticket")
        character = "\u200b" if is_control else "\u200e"
        Path(cluster.directory, "tickets.csv").write_text(f"id,version,body,allow\nt-17{character},2,A ticket,group:hr\n", encoding="utf-8")
        exit_code, output = cluster.run_command("import", "tickets.csv", "--org", "acme", timeout=90)
        print(output, "\nsearch as ann:", cluster.summarize_search())
        return 3, exit_code


if __name__ == "__main__":
    run_case(run_scenario)
