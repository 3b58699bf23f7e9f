package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
)

func TestRegisterTableEscapesControlCharacters(t *testing.T) {
	rows := formatRegisters([]client.RegisterState{{Register: client.Register{ID: "a\x1b[2J"}},
		{Register: client.Register{Group: "b\n", Principal: "user:\u009b"}}})
	require.Equal(t, []string{`a\x1b[2J`, `b\n`, `user:\u009b`}, []string{rows[1][1], rows[2][1], rows[2][2]})
}
