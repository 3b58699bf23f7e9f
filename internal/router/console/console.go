// Package console serves the web console. Its files hold no cluster data: the page asks for a token
// and calls the HTTP API with it, like any other client.
package console

import (
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"strings"
	"unicode/utf8"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

const basePath = "/console"

// contentSecurityPolicy allows only the console's own files, and makes the browser refuse to parse
// a string as HTML, so that the text of a document cannot become markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed assets
var embeddedFiles embed.FS

// Mount returns a handler that serves the console under /console/, and passes other requests to api.
func Mount(api http.Handler) http.Handler {
	assets, err := fs.Sub(embeddedFiles, "assets")
	if err != nil {
		panic(err)
	}
	files := http.NewServeMux()
	files.Handle("GET "+basePath+"/", http.StripPrefix(basePath, http.FileServerFS(assets)))
	files.HandleFunc("GET "+basePath+"/presets.json", servePresets)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if path := request.URL.Path; path != basePath && !strings.HasPrefix(path, basePath+"/") {
			api.ServeHTTP(writer, request)
			return
		}
		header := writer.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-store")
		if !utf8.ValidString(request.URL.Path) {
			// The file server would answer 500.
			http.NotFound(writer, request)
			return
		}
		files.ServeHTTP(writer, request)
	})
}

func servePresets(writer http.ResponseWriter, _ *http.Request) {
	var presets []map[string]any
	for _, preset := range analysis.Presets {
		presets = append(presets, map[string]any{"name": preset.Name, "summary": preset.Summary, "scheme": json.RawMessage(preset.SchemeJSON)})
	}
	writer.Header().Set("Content-Type", "application/json")
	// An error means that the client has gone.
	_ = json.NewEncoder(writer).Encode(presets)
}
