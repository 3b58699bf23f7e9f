"""A document that a user cannot read must not show in their scores.

The user files a ticket with four codes, and searches for each. The code that is also in someone else's private ticket scores lower.
--control omits the private ticket.
"""
from local_cluster import log_event, run_case, start_cluster

CODES = ["k4711", "k4712", "k4713", "k4714"]


def run_scenario(is_control: bool) -> tuple[object, object]:
    tickets = {"ann": " ".join(CODES)} | ({} if is_control else {"bob": f"my code is {CODES[2]}"})
    with start_cluster("--nodes", "1", "--routers", "1") as cluster:
        for user, body in tickets.items():
            cluster.require_success("PUT", f"/v1/orgs/acme/documents/{user}", {"version": 1, "body": body, "acl": {"version": 1, "allow": [f"user:{user}"]}})
        scores = [cluster.require_success("POST", "/v1/orgs/acme/search", {"query": code, "user": "ann"})["hits"][0]["score"] for code in CODES]
        log_event("scores:", scores)
        return "equal scores", "equal scores" if len(set(scores)) == 1 else "different scores"


if __name__ == "__main__":
    run_case(run_scenario)
