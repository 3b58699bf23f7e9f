package localcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/genswitch/genswitch/api"
)

const (
	probeInterval     = 25 * time.Millisecond
	probeTimeout      = 15 * time.Second
	maxProbeBodyBytes = 1024
)

// probeClient ignores proxy settings and keeps no connection open.
var probeClient = &http.Client{Timeout: probeTimeout, Transport: &http.Transport{DisableKeepAlives: true}}

func probeURL(ctx context.Context, url, token string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := probeClient.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxProbeBodyBytes)) // A failed read leaves an error without a code.
	// A standby is ready, although it serves no data.
	if problem := (api.Error{}); json.Unmarshal(body, &problem) == nil && problem.Code == api.CodeRestoring {
		return nil
	}
	return fmt.Errorf("GET %s: %s: %s", url, response.Status, body)
}

func probeListener(ctx context.Context, address string) error {
	var dialer net.Dialer
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	return connection.Close()
}
