package console

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestMountServesOnlyItsOwnPaths(t *testing.T) {
	const apiStatus = http.StatusTeapot
	handler := Mount(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(apiStatus) }))
	for _, test := range []struct {
		method, path string
		status       int
		contentType  string
	}{
		{"GET", "/console/", http.StatusOK, "text/html"},
		{"GET", "/console/main.js", http.StatusOK, "text/javascript"},
		{"GET", "/console/presets.json", http.StatusOK, "application/json"},
		{"GET", "/console", http.StatusTemporaryRedirect, ""},
		{"GET", "/console/../v1/route", http.StatusTemporaryRedirect, ""},
		{"GET", "/console/console.go", http.StatusNotFound, ""},
		{"GET", "/console/%ff", http.StatusNotFound, ""},
		{"GET", "/console/a%00", http.StatusNotFound, ""},
		{"GET", "/console/%2e%2e/console.go", http.StatusNotFound, ""},
		{"GET", "/console/main.js/a", http.StatusNotFound, ""},
		{"POST", "/console/", http.StatusMethodNotAllowed, ""},
		{"GET", "/consoles", apiStatus, ""},
		{"GET", "/v1/orgs/../documents/console", apiStatus, ""},
	} {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(test.method, test.path, nil))
		header := response.Header()
		if response.Code != test.status || !strings.HasPrefix(header.Get("Content-Type"), test.contentType) ||
			(header.Get("Content-Security-Policy") == "") != (test.status == apiStatus) {
			t.Errorf("%s %s = %d with %v, expected %d and %q", test.method, test.path, response.Code, header, test.status, test.contentType)
		}
	}
}
