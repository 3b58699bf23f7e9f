package client

import (
	"strings"
	"testing"
)

func TestDrainPollsByID(t *testing.T) {
	url, requests := startScriptedRouter(t, `200 {}`, `202 {"id":"0a","state":"draining"}`, `200 {"id":"0a","state":"retired"}`)
	if _, err := New([]string{url}, "token").DrainNode(t.Context(), "node-a:7710", nil); err != nil {
		t.Fatal(err)
	}
	<-requests // The read of the sequence.
	for _, node := range []string{"node-a:7710", "0a"} {
		if actual, expected := <-requests, "POST /v1/nodes/"+node+"/drain"; !strings.HasPrefix(actual, expected) {
			t.Errorf("the request is %q, expected %q", actual, expected)
		}
	}
}
