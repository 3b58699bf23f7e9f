"""Searches on established connections must not make a TLS router drop the revocations that arrive on new ones.

The router has one core and an RSA-2048 certificate. 800 clients search in a closed loop, and obey Retry-After. Another one changes
100 ACLs a second, each on a new connection, as curl does. --control leaves the searches out.
"""
import os
import subprocess
import time
from pathlib import Path

from local_cluster import log_event, run_case, start_cluster
from open_loop_support import choose_idle_cores

CLIENT_COUNT, REVOCATIONS_PER_SECOND = 800, 100
GENERATOR_SOURCE = r"""package main

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

func sendRequest(client *http.Client, method, path, body string) int {
	request, _ := http.NewRequest(method, os.Args[1]+path, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+os.Getenv("GENSWITCH_TOKEN"))
	response, err := client.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	io.Copy(io.Discard, response.Body)
	return response.StatusCode
}

func main() {
	clientCount, _ := strconv.Atoi(os.Args[2])
	connectionRate, _ := strconv.Atoi(os.Args[3])
	roots, _ := x509.SystemCertPool()
	newClient := func(isReused bool) *http.Client {
		return &http.Client{Timeout: 12 * time.Second, Transport: &http.Transport{DisableKeepAlives: !isReused, TLSClientConfig: &tls.Config{RootCAs: roots, CurvePreferences: []tls.CurveID{tls.X25519}}}}
	}
	var searchCount, refusalCount atomic.Int64
	start := make(chan struct{})
	for range clientCount {
		client := newClient(true)
		sendRequest(client, "GET", "/healthz", "")
		go func() {
			for <-start; ; {
				if sendRequest(client, "POST", fmt.Sprint("/v1/orgs/org", rand.IntN(10), "/search"), `{"query":"text","user":"ann"}`) == 200 {
					searchCount.Add(1)
				} else {
					refusalCount.Add(1)
					time.Sleep(time.Second)
				}
			}
		}()
	}
	close(start)
	time.Sleep(3 * time.Second)
	var requests sync.WaitGroup
	var mutex sync.Mutex
	var latencies []time.Duration
	statuses, client, startTime := map[int]int{}, newClient(false), time.Now()
	for index := range 10 * connectionRate {
		time.Sleep(time.Duration(index)*time.Second/time.Duration(connectionRate) - time.Since(startTime))
		requests.Go(func() {
			sendTime := time.Now()
			status := sendRequest(client, "PUT", fmt.Sprint("/v1/orgs/acme/documents/t", index, "/acl"), `{"version":2,"allow":["user:bob"]}`)
			mutex.Lock()
			defer mutex.Unlock()
			statuses[status]++
			latencies = append(latencies, time.Since(sendTime))
		})
	}
	requests.Wait()
	slices.Sort(latencies)
	fmt.Printf("%d failed; statuses=%v p50=%v p99=%v searches=%.0f/s refusals=%d\n", len(latencies)-statuses[200], statuses, latencies[len(latencies)/2], latencies[len(latencies)*99/100], float64(searchCount.Load())/(3+time.Since(startTime).Seconds()), refusalCount.Load())
}
"""


def run_scenario(is_control: bool) -> tuple[str, str]:
    router_core, node_core, generator_core, shared_core = choose_idle_cores(4)
    os.sched_setaffinity(0, [node_core, shared_core])
    with start_cluster("--nodes", "3", "--routers", "1") as cluster:
        directory, router = cluster.directory, cluster.routers[0]
        Path(directory, "generator.go").write_text(GENERATOR_SOURCE)
        subprocess.run(["go", "build", "-o", "generator", "generator.go"], cwd=directory, check=True)
        for index in range(10):
            cluster.put_document("ticket", 1, "text", org=f"org{index}")
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", "key.pem", "-out", "certificate.pem", "-subj", "/CN=router",
                        "-addext", "subjectAltName=IP:127.0.0.1"], cwd=directory, capture_output=True, check=True)
        router.stop_process()
        router.argv += ["--tls-cert", f"{directory}/certificate.pem", "--tls-key", f"{directory}/key.pem"]
        os.sched_setaffinity(0, [router_core])
        router.start_process()
        os.sched_setaffinity(0, [generator_core, shared_core])
        time.sleep(2)
        summary = subprocess.run([f"{directory}/generator", f"https://{router.get_flag('--listen')}", str(0 if is_control else CLIENT_COUNT), str(REVOCATIONS_PER_SECOND)],
                                 env=os.environ | {"GENSWITCH_TOKEN": cluster.token, "SSL_CERT_FILE": f"{directory}/certificate.pem"},
                                 stdout=subprocess.PIPE, text=True, check=True).stdout.strip()
    log_event(summary)
    return "0 revocations failed", f"{summary.split()[0]} revocations failed"


if __name__ == "__main__":
    run_case(run_scenario)
