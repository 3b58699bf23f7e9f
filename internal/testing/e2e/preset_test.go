package e2e

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

const allPresets = "english technical multilingual html"

// presetCases lists, separated by '|', the queries that find a body and those that do not.
var presetCases = []struct{ generations, body, matching, notMatching string }{
	{allPresets, "See invoice_2024.pdf", "invoice|2024|pdf|invoice_2024.pdf|invoice_20*", "invoice_2025.pdf"},
	{allPresets, "Mail o'neil@corp.example.com about v3.14.2", "neil|example|corp.example.com|14|O’Neil", "3.2"},
	{allPresets, "My iPhone will not sync", `iphone|IPHONE|IpHoNe|iPho*|"my iphone will"`, `"iphone sync"`},
	{allPresets, "postgresql and WiFi on win10", "PostgreSQL|PostgreS*|wifi|Win10", "win11"},
	{allPresets, "The installation failed", "installa*|installatio*|installation*|faile*|th*|the", "installe*|faili*"},
	{allPresets, "Happily dying batteries", "happil*|dy*|dyin*|batterie*", "happin*"},
	{allPresets, "L'imprimante ne répond pas", "imprimante|l’imprimante|REPOND", "d'imprimante"},
	{allPresets, "dell’azienda İstanbul'da Straße обʼєкт", "azienda|istanbul|ISTANBUL|STRASSE|об'єкт", ""},
	{allPresets, "Outage at 10:30\u202fAM, 5\u00a0GB, 7\u2009km", `10:30|"10:30 AM"|gb|"7 km"`, "30:10"},
	{allPresets, "The re\u00adboot of می\u200cخواهم", "reboot|boot|میخواهم|خواهم", ""},
	{allPresets, "The printer is working", `"is working"|"the printer"`, `"not working"|"a printer"|"printer was working"`},
	{allPresets, "To be or not to be", `"to be or not to be"|not|to be`, `"not be"`},
	{allPresets, "3月の請求書", "3月|月|書|請求|請求書|３月|請*|3月の請*", "4月|書請|月請"},
	{allPresets, "프린터가 고장 ｻｰﾊﾞｰ 打印机坏了", "프린터|サーバー|打印机|坏", "프린트|打机"},
	{allPresets, "งบประมาณของบริษัท", "บริษัท|งบประมาณ|งบป*|บร*", "ระบบ"},
	{allPresets, "ລະບົບເຄືອຂ່າຍ ប្រព័ន្ធ\u200bបណ្តាញ ကွန်ပျူတာစနစ်", "ລະບົບ|ប្រព័ន្ធបណ្តាញ|စနစ်", "ລະບາຍ"},
	{allPresets, "\u06a9ارت عل\u06cc مدرسة أحمد", "\u0643ارت|عل\u064a|عل\u0649|مدرسه|احمد", ""},
	{allPresets, "١٢٣٤٥ ۶۷۸ ९०१ ๒๓๔", "12345|۱۲۳۴۵|678|901|234|123*", "1234"},
	{allPresets, "ज\u093cरूरी \u2f47本語 ёлка \u0219tiri ﬁle", "जरूरी|日本語|елка|\u015ftiri|file", ""},
	{allPresets, "The C# client fails", "C#|c#|C♯|c", "C++|F#"},
	{allPresets, "Drive C: is full", "c", "C++|C#"},
	{allPresets, "C++17 in Notepad++, F#で", "c++|C++17|C+*|notepad|notepad++|f#", "C#"},
	{"english", "Reset passwords of every user", "reset the password|resetting|user's", "not reset|\"reset the password\""},
	{"technical", "NullPointerException in getUserIdFromDb", `pointer|"null pointer"|getUserId|get_user_id|userid|exceptio*|getUserI*`,
		`"pointer null"|"null exception"|getIdUser`},
	{"technical", "max_pool_size ERR7731", "maxPoolSize|ERR-7731|7731", "poolMaxSize"},
	{"html", "From: Support <help@example.com>", "help@example.com", ""},
	{"html", `<p class="note">stops when retries<max and prints ERR-7732</p>`, "ERR-7732|max", "note"},
}

func TestPresetsKeepWhatUsersFind(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	org := f.newOrganization("acme")
	var documents []reference.Document
	org.writeRange(0, len(presetCases), func(index int) client.Operation {
		put := org.newPut(formatID(index))
		put.Title, put.Body = "", presetCases[index].body
		documents = append(documents, reference.Document{ID: put.ID, Body: put.Body})
		return put
	})
	html := analysis.Presets[2]
	html.Name, html.SchemeJSON = "html", strings.Replace(html.SchemeJSON, `"filters"`, `"strip_html":true,"filters"`, 1)
	for _, preset := range append(slices.Clone(analysis.Presets[1:]), html) {
		request := client.CreateGenerationRequest{Name: newGeneration, Scheme: json.RawMessage(preset.SchemeJSON)}
		_, err := callUntilAnswered(f.ctx, func() (*client.Generation, error) {
			return f.api.CreateGeneration(f.ctx, request)
		})
		require.NoError(t, err)
		f.waitUntilNewGenerationIsReady()
		scheme, err := analysis.ParseScheme([]byte(preset.SchemeJSON))
		require.NoError(t, err)
		index := reference.NewIndex(scheme, documents)
		checkQueries := func(id, queries string, expectsHit bool) {
			for query := range strings.FieldsFuncSeq(queries, func(r rune) bool { return r == '|' }) {
				request := client.SearchRequest{Query: query, User: readerUser, Generation: newGeneration, Limit: len(documents)}
				var response *client.SearchResponse
				waitUntil(t, "the answer is fresh", func() (err error) {
					if response, err = f.api.Search(f.ctx, org.name, request); err == nil && response.Stale {
						return fmt.Errorf("the answer to %q is stale", query)
					}
					return err
				})
				if hasHit := slices.ContainsFunc(response.Hits, func(hit client.Hit) bool { return hit.ID == id }); hasHit != expectsHit {
					t.Errorf("%s: query=%q, body=%q: hasHit=%t", preset.Name, query, org.documents[id].Body, hasHit)
				}
				org.requireHits(org.applyStatistics(index, request), request, response.Hits, len(documents))
			}
		}
		for i, test := range presetCases {
			if strings.Contains(test.generations, preset.Name) {
				checkQueries(formatID(i), test.matching, true)
				checkQueries(formatID(i), test.notMatching, false)
			}
		}
		waitUntil(t, "the generation is dropped", func() error { return f.api.DropGeneration(f.ctx, newGeneration, false) })
	}
}
