package search

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/synonym"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/typo"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

// ticketWords has stop words, compounds, other spellings and near neighbors, by descending frequency.
var ticketWords = strings.Split("the|with|printer|support team|from|laptop|log in|user name|IT|on|will|jam|notebook|login|username|Wi-Fi|wifi|wlan|"+
	"e-mail|email|courriel|Kühlung|Kuehlung|cooling|Jürgen Müller|Juergen Mueller|Müller-Lüdenscheid|Miller|fuller|single sign on|sso|sing|sign|laptops|"+
	"(202) 555-0143|2025550143|hotline|getUser|get_user|HTTPServer|http_server|ultrabook|gift card|strike|stripe|form|wiht|supportteam|printr|laptpo|with,", "|")

var ticketSynonyms = synonym.Sets{
	{"laptop", "notebook", "ultrabook"}, {"Wi-Fi", "wlan"}, {"e-mail", "courriel"}, {"Kühlung", "cooling", "Kuhlung"}, {"sso", "single sign on", "log in"},
	{"(202) 555-0143", "hotline"}, {"Jürgen Müller", "support team"}, {"getUser", "username"},
}

// ticketCorpus is random documents of ticketWords, in an organization that has ticketSynonyms and the attribute status.
type ticketCorpus struct {
	t           *testing.T
	random      *rand.Rand
	scheme      *analysis.Scheme
	documents   []reference.Document
	view        *View
	environment parser.Environment
}

// visitTicketCorpora runs a parallel subtest for each of four presets and each seed.
func visitTicketCorpora(t *testing.T, seedCount uint64, visit func(c *ticketCorpus)) {
	for _, preset := range []string{"simple", "english", "german", "technical"} {
		for seed := range seedCount {
			t.Run(fmt.Sprint(preset, "-", seed), func(t *testing.T) {
				t.Parallel()
				c := &ticketCorpus{t: t, random: rand.New(rand.NewPCG(seed, uint64(preset[0]))), scheme: getPreset(t, preset)}
				for i := range 60 {
					body := c.generateText(1+c.random.IntN(12)) + strings.Repeat(" filler", selectOne(c.random, 0, 0, 0, 400))
					c.documents = append(c.documents, reference.Document{ID: fmt.Sprint("d", i), Title: c.generateText(c.random.IntN(2)), Body: body})
				}
				c.view = buildIndex(c.scheme, c.documents...).GetView()
				c.environment = parser.Environment{Synonyms: mustEncodeSynonyms(t, ticketSynonyms), Attributes: attributeNames{"status"}}
				visit(c)
			})
		}
	}
}

func (c *ticketCorpus) generateText(wordCount int) string {
	words := make([]string, wordCount)
	for i := range words {
		words[i] = ticketWords[c.random.IntN(1+c.random.IntN(len(ticketWords)))]
	}
	return strings.Join(words, " ")
}

// generateWords returns the words of one element of ticketWords, of which one may be misspelled or a prefix.
func (c *ticketCorpus) generateWords() string {
	word := selectOne(c.random, ticketWords...)
	return selectOne(c.random, word, word, word, addTypos(c.random, word, 1), addTypos(c.random, word, 1), strings.Replace(word, " ", "", 1),
		addTypos(c.random, word, c.random.IntN(2))+selectOne(c.random, "*", "*", "?"))
}

func (c *ticketCorpus) generateQuery(depth int) string {
	var text strings.Builder
	for i := range 1 + c.random.IntN(3) {
		if i > 0 {
			text.WriteString(selectOne(c.random, " ", " ", " ", " ", " AND ", " OR "))
		}
		if c.random.IntN(5) == 0 {
			text.WriteString(selectOne(c.random, "NOT ", "-", "title:", "NOT -"))
		}
		switch kind := c.random.IntN(10); {
		case kind == 0:
			text.WriteString(`"` + c.generateText(1+c.random.IntN(2)) + `"`)
		case kind < 3 && depth > 0:
			text.WriteString("(" + c.generateQuery(depth-1) + ")")
		default:
			text.WriteString(c.generateWords())
		}
	}
	return text.String()
}

// insertCondition adds a condition between two of the parts of text that spaces separate, or at one end.
func (c *ticketCorpus) insertCondition(text, condition string) string {
	parts := strings.Fields(text)
	return strings.Join(slices.Insert(parts, c.random.IntN(len(parts)+1), condition), " ")
}

// runSearch returns all hits of request, and the corrected query.
func (c *ticketCorpus) runSearch(request *pb.SearchRequest) ([]Hit, *parser.Query) {
	query := parseCorrected(c.t, c.view, c.scheme, request, c.environment)
	return searchView(c.t, c.view, query, Options{Limit: len(c.documents)}), query
}

// parseCorrected returns the query of request with the corrections that all documents of view suggest.
func parseCorrected(t *testing.T, view *View, scheme *analysis.Scheme, request *pb.SearchRequest, environment parser.Environment) *parser.Query {
	query := parser.ParseRequest(scheme, request, environment)
	corrections, err := typo.FindCorrections(query.ListCorrectableWords(), func(words []*pb.Correction, editCount int) ([]*pb.Correction, error) {
		return view.NewLookup(query.Plan).CountCandidates(t.Context(), Options{Accept: func(Ordinal, uint64) bool { return true }}, words, editCount)
	})
	require.NoError(t, err)
	return query.ApplyCorrections(request, corrections)
}
