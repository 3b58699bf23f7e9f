package transfer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
)

func TestOnlyEmptyIncrementsMakeALaterBackupEqual(t *testing.T) {
	startTime := time.Unix(100, 0)
	for name, change := range map[string]func([]client.Backup){
		"equal":              func([]client.Backup) {},
		"later line":         func(backups []client.Backup) { backups[1].LineCount = 1 },
		"full backup":        func(backups []client.Backup) { backups[1].Full = true },
		"cutover":            func(backups []client.Backup) { backups[0].Generation = "g2" },
		"damaged manifest":   func(backups []client.Backup) { backups[2].Problem = "it is missing" },
		"pruned backup":      func(backups []client.Backup) { backups[2].Number = 7 },
		"another repository": func(backups []client.Backup) { backups[0].StartedAt = time.Unix(101, 0) },
	} {
		backups := []client.Backup{{Number: 10, StartedAt: startTime}, {Number: 9}, {Number: 8, LineCount: 5}}
		change(backups)
		require.Equal(t, name == "equal", hasOnlyEmptyIncrements(backups, 8, startTime), name)
	}
}
