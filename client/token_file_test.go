package client

import "testing"

func TestTokenMayBeTheContentOfAFile(t *testing.T) {
	for _, token := range []string{"secret\r", "\ufeffsecret\r\n \n"} {
		if actual := New(nil, token).settings.authorization; actual != "Bearer secret" {
			t.Errorf("token=%q: authorization=%q", token, actual)
		}
	}
}
