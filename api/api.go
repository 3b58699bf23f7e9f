// Package api declares the JSON bodies and the error codes of the genswitch HTTP API, for the router and the Go client.
// It imports only the standard library.
package api

import _ "embed"

// OpenAPIDescription is the OpenAPI 3.1 description, as JSON. Tests compare its schemas with the types of this package,
// and its paths with the router's.
//
//go:embed openapi.json
var OpenAPIDescription string
