"""A leader that receives no packet of over 1,500 bytes keeps leading, since its heartbeats pass. With --control, it is cut off completely."""
import concurrent.futures
import random
import sys
import time

from zoned_cluster import format_cut_rules, log_event, poll_until, run_in_private_network, set_firewall_rules, start_cluster

TIMEOUT_SECONDS = 40


def main():
    with start_cluster(3, 1, "--partitions", "1") as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        org = cluster.create_orgs(1)[0]
        assert cluster.build_generation("g2")
        cluster.require_success("POST", "/v1/generations/g2/cutover")
        assert poll_until(lambda: (status := cluster.get_status())["control_leader"] == status["partitions"][0]["leader"], 30)
        leader, router = cluster.find_node(cluster.get_status()["control_leader"]), cluster.routers[0]
        if "--control" in sys.argv:
            set_firewall_rules(f"tcp dport {leader.port} drop", *format_cut_rules([leader], cluster.nodes))
        else:
            set_firewall_rules(f"tcp dport {leader.port} meta skgid != {leader.port} meta length > 1500 drop")

        def repeat_request(request):
            start_time = time.monotonic()
            while (result := cluster.send_request(*request, router=router))[0] != 200 and time.monotonic() - start_time < TIMEOUT_SECONDS:
                time.sleep(0.2)
            log_event(*request[:2], f"after {time.monotonic() - start_time:.1f} s:", result[0], result[1].get("detail", ""))
            return result[0]

        statuses = list(executor.map(repeat_request, [
            ("PUT", f"/v1/orgs/{org}/documents/d1", {"version": 1, "body": random.randbytes(5000).hex()}),
            ("PUT", f"/v1/orgs/{org}/documents/d0/acl", {"version": 2, "allow": []}),
            ("POST", "/v1/rollback", {"from": "g2"}),
        ]))
        status = cluster.get_status()
        log_event("faulty node:", leader.address, "leader:", status["partitions"][0]["leader"], "healthy on router0:", status["healthy"])
        print(f"expected=[200, 200, 200] actual={statuses}")
        return int(statuses != [200] * 3)


if __name__ == "__main__":
    run_in_private_network(main)
