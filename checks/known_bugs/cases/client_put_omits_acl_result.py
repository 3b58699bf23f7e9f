"""The error of Client.PutDocument must have ACLResult if one of its attempts has written the put's ACL.

A low disk refuses the text of a put that also changes the ACL. --control makes a single attempt, with WithoutRetries.
"""
import shutil
import subprocess

from go_client_support import build_program
from local_cluster import poll_until, run_case
from small_disk_support import enter_mount_namespace, start_cluster_on_tmpfs

PROGRAM = """
package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/genswitch/genswitch/client"
)

func main() {
	var options []client.Option
	if os.Args[3] == "True" {
		options = append(options, client.WithoutRetries())
	}
	document := client.Document{Version: 8, Body: "A redacted ticket", ACL: &client.ACL{Version: 8, Allow: []string{"group:hr"}}}
	_, err := client.New(os.Args[1:2], os.Args[2], options...).PutDocument(context.Background(), "acme", "t-17", document)
	failure, _ := errors.AsType[*client.Error](err)
	fmt.Printf("status=%d outcome_unknown=%t acl_result=%s", failure.Status, client.IsOutcomeUnknown(err), failure.ACLResult)
}
"""


def run_scenario(is_control: bool) -> tuple[bool, bool]:
    with start_cluster_on_tmpfs() as cluster:
        program_path = build_program(cluster.directory, PROGRAM)
        cluster.put_document("t-17", 7, "A ticket")
        with open(f"{cluster.directory}/filler", "wb") as filler_file:
            # The node's reserve is 256 MiB.
            subprocess.run(["fallocate", "-l", str(shutil.disk_usage(cluster.directory).free - (200 << 20)), filler_file.name], check=True)
        assert poll_until(lambda: cluster.send_request("PUT", "/v1/orgs/acme/documents/probe", {"version": 1})[0] == 429, 30)
        output = subprocess.check_output([program_path, "http://" + cluster.routers[0].get_flag("--listen"), cluster.token, str(is_control)], text=True)
        acl = cluster.require_success("GET", "/v1/orgs/acme/documents/t-17/acl")
        print(output, "\nstored ACL:", acl)
        assert output.startswith("status=429") and acl["version"] == 8
        return True, not output.endswith("outcome_unknown=false acl_result=")


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(run_scenario)
