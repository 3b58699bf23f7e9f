package cli

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRepairCommandSendsOneLineVerbatim(t *testing.T) {
	const (
		commandLine = "org repair acme --stuck-version 99 --min-stuck-version 90"
		line        = `{"op":"put","id":"d","version":"8","acl":null,"allow":[],"deny":["user:\ud800"],"deny":[]}`
	)
	bodies := make(chan string, 16)
	startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		bodies <- string(body)
		writer.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(writer, `{"result": "applied", "version": 8}`)
	})
	for _, input := range []string{line, "\uFEFF" + line + "\r\n\r\n"} {
		exitCode, _, errorOutput := runArguments(t, commandLine, input)
		require.Equal(t, exitSuccess, exitCode, errorOutput)
		require.Equal(t, `{"stuck_version":99,"min_stuck_version":90,"write":`+line+"}\n", <-bodies)
	}
	for _, input := range []string{"", line + "\n" + line, line + `,"stuck_version":5`, "[" + line + "]", `{"org":"other"}`} {
		exitCode, _, errorOutput := runArguments(t, commandLine, input)
		require.Equal(t, exitUsage, exitCode, errorOutput)
	}
	require.Empty(t, bodies)
}
