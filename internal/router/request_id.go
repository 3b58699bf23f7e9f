package router

import (
	"crypto/rand"
	"net/http"

	"github.com/genswitch/genswitch/api"
)

// chooseRequestID returns the ID of request, or a new one. The controller applies a control request
// once for each ID, so a new one must be unique across routers and restarts.
func chooseRequestID(request *http.Request) string {
	if id := request.Header.Get(api.RequestIDHeader); id != "" {
		return id
	}
	return rand.Text()
}

func setRequestID(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set(api.RequestIDHeader, chooseRequestID(request))
}

func (x *exchange) getRequestID() string { return x.writer.Header().Get(api.RequestIDHeader) }
