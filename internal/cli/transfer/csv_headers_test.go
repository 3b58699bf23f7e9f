package transfer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeaderDetectionDoesNotDependOnEarlierRows(t *testing.T) {
	for line, isHeader := range map[string]bool{
		"CaseNumber,Subject,InternalComments": true, "Ticket No.,subject,Notes for level 2": true, "Issue key,Comment,Comment": true,
		"Team,ID,Work notes": true, "id,Aihe,Muistiinpano": true, "Tunnus,Aihe,Muistiinpano": true, "Otsikko,Tunnus,Muistiinpano": true,
		"FAQ,Questions,None": false, "a,Title,Body": false, "17,Email,id": false, "ticket-17,Subject,Description": false,
		"ticket-status,Ticket status,Summary": false, "email,Mail setup,Coming soon": false, "notes,,": false, "boise,Boise office,ID": false,
	} {
		for _, earlierRows := range []string{"", "1,VPN,Reset the token.\n", "0c5e-41af,VPN,Reset the token.\n", "1,VPN,Done\nfaq,Fragen,Folgt bald\n"} {
			mock, options := startMockBulk(t), newImportOptions(t, FormatCSV)
			options.Columns = map[string]string{"Tunnus": columnID, "Otsikko": columnTitle}
			input, expectedCount := "id,title,body\n"+earlierRows+line+"\n2,Refund,Suspected fraud\n", strings.Count(earlierRows, "\n")
			if _, err := Import(t.Context(), mock.api, strings.NewReader(input), options); isHeader {
				require.ErrorContains(t, err, "not a header", input)
			} else {
				require.NoError(t, err, input)
				expectedCount += 2
			}
			require.Len(t, mock.lines, expectedCount, input)
		}
	}
}
