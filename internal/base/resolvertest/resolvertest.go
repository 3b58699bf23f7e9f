// Package resolvertest provides a DNS resolver for tests, which opens no socket.
package resolvertest

import (
	"context"
	"errors"
	"net"
	"time"
)

// FailureMessage is part of the error of a lookup that has waited for the resolver.
const FailureMessage = "the slow name server has failed"

// NewSlowResolver returns a resolver whose lookups fail once delay has passed since this call.
func NewSlowResolver(delay time.Duration) *net.Resolver {
	failureTime := time.Now().Add(delay)
	return &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		time.Sleep(time.Until(failureTime))
		return nil, errors.New(FailureMessage)
	}}
}
