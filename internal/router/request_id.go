package router

import (
	"crypto/rand"
	"net/http"

	"github.com/genswitch/genswitch/api"
)

// setRequestID gives the response the ID of request, or a new one. The controller applies a control request
// once for each ID, so a new one must be unique across routers and restarts.
func setRequestID(writer http.ResponseWriter, request *http.Request) {
	id := request.Header.Get(api.RequestIDHeader)
	if id == "" {
		id = rand.Text()
	}
	writer.Header().Set(api.RequestIDHeader, id)
}

func (x *exchange) getRequestID() string { return x.writer.Header().Get(api.RequestIDHeader) }
