package client

import "net/http"

const maxRedirectCount = 10

// restrictRedirects returns a copy of httpClient that follows only redirects that keep the method. After a 301, 302
// or 303, net/http would repeat a write as a GET, whose success would pass for that of the write.
func restrictRedirects(httpClient *http.Client) *http.Client {
	restricted := *httpClient
	restricted.CheckRedirect = func(next *http.Request, previous []*http.Request) error {
		if next.Method != previous[0].Method || len(previous) >= maxRedirectCount {
			return http.ErrUseLastResponse
		} else if httpClient.CheckRedirect != nil {
			return httpClient.CheckRedirect(next, previous)
		}
		return nil
	}
	return &restricted
}
