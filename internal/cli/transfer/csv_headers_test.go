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
		"sys_id,short_description,work_notes": true, "Conversation ID,Subject,Internal notes": true, "ThreadId,body,title": true, ",Subject,Notes": true,
		"api_key,Account,Rotate it.": false, "apple-id,Account,Question": false,
		"status-page,Incidents,We post updates every hour": false, "internal_notes,Tickets,<p>Yellow</p>": false,
		"#,Subject,Private notes": true, "Unnamed: 0,title,notes": true, "C#,Question,Answer": false, "status-page,Incidents,https://example.com/x": false,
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

func TestInvalidRowOfFieldNamesEndsTheImport(t *testing.T) {
	for _, idName := range []string{"", "kb_id", "Unnamed: 0", "Tunnus"} {
		mock, input := startMockBulk(t), "id,title,allow,deny\n"+idName+",title,deny,allow\n2,Refund,user:bob,everyone\n"
		_, err := Import(t.Context(), mock.api, strings.NewReader(input), newImportOptions(t, FormatCSV))
		require.ErrorContains(t, err, "not a header", input)
		require.Empty(t, mock.lines)
	}
}

func TestAttributeCellsAloneDecideNoHeader(t *testing.T) {
	for line, expectedCount := range map[string]int{
		"Case Number,Subject,Internal notes,Type,Status,SLA breached?": 1, "Case Number,Subject,Internal notes,@timestamp,Status,Customer Dept.": 1,
		"kb_id,Subject,Notes for level 2,Type,Status,Channel": 1, "license_key,Activation,Paste it in Settings,Question,Closed,Email": 3,
		",,Cannot log in,Question,Closed,Email": 3, "api_key,Account,Rotate it.,Question,Closed,Email": 3, "email,Setup,Soon,Question,Closed,ann@example.com": 3,
		"Zendesk ID,Problem,Agent memo,Type,Status,Owner": 1, "contact,Contact details,,Article,Public,https://example.com/contact": 3,
		"permissions,Group permissions,See below,Article,Public,ann@example.com": 3,
	} {
		mock := startMockBulk(t)
		input := "id,title,body,attributes.type,attributes.status,attributes.channel\n1,VPN,Down,a,b,c\n" + line + "\n2,Refund,Fraud,a,b,c\n"
		_, err := Import(t.Context(), mock.api, strings.NewReader(input), newImportOptions(t, FormatCSV))
		require.Equal(t, expectedCount == 1, err != nil, line)
		require.Len(t, mock.lines, expectedCount, line)
	}
}
