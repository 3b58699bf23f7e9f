"""WriteBulk with the default options must finish a valid request that takes a router over 60 s.

The request is a split organization's change log of 26 MiB, in which ACLs and memberships alternate, and ends with a revocation. The client
abandons each attempt after 60 s, before the router's own deadline of 97 s, and starts again at line 1. The call gets 250 s.
If that ends it after the router has answered, the machine was too slow, and the case counts as a missed trigger.
--control sets WithAttemptTimeout to 5 minutes, so that the client receives the items with 429 and repeats only those.
"""
import subprocess

from go_client_support import build_program
from local_cluster import log_event, run_case, start_cluster

PROGRAM = """package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/genswitch/genswitch/client"
)

func main() {
	var operations []client.Operation
	for index := range 150_000 {
		operations = append(operations,
			client.Operation{Op: client.OpSetACL, Org: "acme", ID: fmt.Sprint("t-", index), Version: 1, Allow: []string{"group:agents"}},
			client.Operation{Op: client.OpAddMember, Org: "acme", Group: "agents", Principal: fmt.Sprint("user:u", index), Version: 1})
	}
	operations = append(operations, client.Operation{Op: client.OpSetACL, Org: "acme", ID: "secret", Version: 2})
	var options []client.Option
	if os.Args[3] == "True" {
		options = append(options, client.WithAttemptTimeout(5*time.Minute))
	}
	ctx, cancel := context.WithTimeout(context.Background(), 250*time.Second)
	defer cancel()
	response, err := client.New([]string{os.Args[1]}, os.Args[2], options...).WriteBulk(ctx, operations)
	fmt.Println("error:", err, "has_failed_items:", err == nil && response.Errors, "has_expired:", ctx.Err() != nil)
}
"""


def run_scenario(is_control: bool) -> tuple[int, int]:
    with start_cluster("--routers", "1", "--split-org", "acme=4") as cluster:
        program_path = build_program(cluster.directory, PROGRAM)
        cluster.put_document("secret", 1, "A ticket")
        log_event("starting WriteBulk")
        output = subprocess.check_output([program_path, "http://" + cluster.routers[0].get_flag("--listen"), cluster.token, str(is_control)], text=True)
        log_event(output)
        written_count = sum(cluster.send_request("GET", f"/v1/orgs/acme/documents/t-{index}/acl")[0] == 200 for index in range(0, 150_000, 1500))
        log_event(f"written_percent={written_count}")
        # With the bug, the client receives no response at all.
        assert "has_failed_items: true has_expired: true" not in output, "the router has answered, but this machine is too slow for the rest in 250 s"
        return 404, cluster.send_request("GET", "/v1/orgs/acme/documents/secret?user=ann")[0]


if __name__ == "__main__":
    run_case(run_scenario)
