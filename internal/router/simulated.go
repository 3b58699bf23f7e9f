//go:build simulator

package router

import "net/http"

// NewSimulatedHandler returns the API without the sockets and the scaling of processors that Run adds.
func NewSimulatedHandler(config Config) (handler http.Handler, closeHandler func()) {
	s := newServer(config)
	return s, s.close
}
