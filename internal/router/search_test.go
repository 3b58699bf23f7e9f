package router

import (
	"cmp"
	"crypto/aes"
	"encoding/base64"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// searchModel is splitOrg with two documents in each partition, which members of one group read.
// Its route names generation 2, unlike the router's map.
type searchModel struct {
	fakeNode
	isMember            bool
	membershipTimestamp uint64
	aclVersion          int64
	// repairCount counts the repairs that replaced the content of the hits and kept their versions.
	repairCount uint64
	// otherACLWriteCount counts the ACL changes of documents that are not hits.
	otherACLWriteCount uint64
	// documentCount is what each partition reports. A score is the summed count times 1 or 2.
	documentCount uint64
	// afterScoring runs at the end of each scoring call.
	afterScoring func(partitionID uint32, reply *pb.SearchResponse) error
}

func newSearchModel() *searchModel {
	m := &searchModel{isMember: true, aclVersion: 1, documentCount: 2, afterScoring: func(uint32, *pb.SearchResponse) error { return nil }}
	m.onSearch = m.answerSearch
	m.onStatistics = m.answerStatistics
	m.onRead = func(*pb.PartitionRead) uint64 { return m.getWriteTimestamp() + m.otherACLWriteCount }
	m.onResolveUser = func(*pb.ResolveUserRequest) (*pb.ResolveUserResponse, error) {
		return &pb.ResolveUserResponse{Principals: m.getPrincipals()}, nil
	}
	return m
}

func (m *searchModel) getPrincipals() *pb.Principals {
	principals := &pb.Principals{MembershipTimestamp: m.membershipTimestamp}
	if m.isMember {
		principals.Names = []string{"group:readers"}
	}
	return principals
}

func (m *searchModel) getWriteTimestamp() uint64 { return uint64(m.aclVersion) + m.repairCount }

func (m *searchModel) answerStatistics(request *fakeSearch) (*pb.PartitionStatistics, error) {
	return &pb.PartitionStatistics{
		Range: getRangeAmong(request.PartitionId, cmp.Or(m.partitionCount, partitionCount)), GenerationId: 2, GenerationName: "g2",
		Statistics: &pb.Statistics{DocumentCount: m.documentCount}, Principals: m.getPrincipals(),
	}, nil
}

func (m *searchModel) answerSearch(request *fakeSearch) (*pb.SearchResponse, error) {
	reply := &pb.SearchResponse{Range: getPartitionRange(request.PartitionId), GenerationId: 2, GenerationName: "g2",
		AclTimestamp: uint64(m.aclVersion) + m.otherACLWriteCount}
	for factor := 2; factor > 0 && len(request.principals.Names) > 0; factor-- {
		hit := &pb.Hit{Id: fmt.Sprintf("%d-%d", factor, request.PartitionId), Version: 1, WriteTimestamp: m.getWriteTimestamp(),
			Score: float64(factor) * float64(request.Statistics.DocumentCount), Reference: &pb.TextReference{Timestamp: uint64(factor)}}
		if after := request.After; after == nil || hit.Score < after.Score || hit.Score == after.Score && hit.Id > after.Id {
			reply.Hits = append(reply.Hits, hit)
		}
	}
	return reply, m.afterScoring(request.PartitionId, reply)
}

func (m *searchModel) answerGetDocument(request *pb.GetDocumentRequest) (*pb.GetDocumentResponse, error) {
	reply := &pb.GetDocumentResponse{WriteTimestamp: m.getWriteTimestamp()}
	if request.Principals == nil || len(request.Principals.Names) > 0 {
		reply.Document = &pb.Operation{Version: 1, Content: &pb.Content{Text: []byte{0}}}
	}
	return reply, nil
}

var splitQuery = client.SearchRequest{Query: "q", User: "u", Limit: 4}

func TestPagesKeepTheStatisticsOfTheFirst(t *testing.T) {
	m := newSearchModel()
	f := startFixture(t, &m.fakeNode)
	var hits []string
	query := splitQuery
	for pageIndex := range 2 {
		page, err := f.client.Search(t.Context(), splitOrg, query)
		require.NoError(t, err)
		if page.Generation != "g2" || page.Stale || (page.NextCursor == "") != (pageIndex == 1) {
			t.Errorf("page %d = %+v", pageIndex, page)
		}
		for _, hit := range page.Hits {
			hits = append(hits, fmt.Sprint(hit.ID, "=", hit.Score))
			if hit.Title != hit.ID {
				t.Errorf("hit %s has the title of %s", hit.ID, hit.Title)
			}
		}
		query.Cursor += page.NextCursor
		m.runLocked(func() {
			if m.documentCount = 100; m.fetchedCount != len(hits) {
				t.Errorf("%d texts were fetched for %d hits", m.fetchedCount, len(hits))
			}
		})
	}
	if actual, expected := strings.Join(hits, " "), "2-1=12 2-2=12 2-3=12 1-1=6 1-2=6 1-3=6"; actual != expected {
		t.Errorf("hits = %s, expected %s", actual, expected)
	}
	formatBody := func(text, more string) *strings.Reader {
		return strings.NewReader(fmt.Sprintf(`{"query":%q,"user":"u","cursor":%q%s}`, text, query.Cursor, more))
	}
	f.expectProblem("POST /v1/orgs/other/search", formatBody("q", ""), 400, "cursor")
	f.expectProblem("POST /v1/orgs/split/search", formatBody("other", ""), 400, "cursor")
	f.expectProblem("POST /v1/orgs/split/search", formatBody("q", `,"generation":"g1"`), 400, "cursor")
	m.runLocked(func() { m.isMember = false })
	if page, err := f.client.Search(t.Context(), splitOrg, query); err != nil || len(page.Hits) != 0 {
		t.Errorf("page after a revocation = %+v, %v", page, err)
	}
}

func TestInconsistentRepliesAreNotMerged(t *testing.T) {
	t.Parallel()
	for name, corrupt := range map[string]func(*pb.SearchResponse){
		"generation": func(reply *pb.SearchResponse) { reply.GenerationId = 1 },
		"range":      func(reply *pb.SearchResponse) { reply.Range.Last.DocumentHash-- },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newSearchModel()
			m.afterScoring = func(partitionID uint32, reply *pb.SearchResponse) error {
				if partitionID == 2 {
					corrupt(reply)
					time.Sleep(failingRoundDelay)
				}
				return nil
			}
			startFixture(t, &m.fakeNode).expectProblem("POST /v1/orgs/split/search", strings.NewReader(`{"query":"q","user":"u"}`), 503, name)
		})
	}
}

func TestSearchRestartsWhileAGenerationIsDelivered(t *testing.T) {
	m := newSearchModel()
	refusalCount := 0
	m.afterScoring = func(partitionID uint32, reply *pb.SearchResponse) error {
		if partitionID == 3 && refusalCount < 2 {
			refusalCount++
			return apierror.New(apierror.GenerationNotReady, "not delivered")
		}
		reply.Stale = partitionID == 2
		return nil
	}
	page, err := startFixture(t, &m.fakeNode).client.Search(t.Context(), splitOrg, splitQuery)
	if err != nil || len(page.Hits) != 4 || !page.Stale {
		t.Errorf("page = %+v, %v, expected 4 stale hits", page, err)
	}
}

func TestOldMembershipsNeverMeetNewContent(t *testing.T) {
	m := newSearchModel()
	m.afterScoring = func(uint32, *pb.SearchResponse) error {
		m.isMember, m.membershipTimestamp = false, 1
		return nil
	}
	page, err := startFixture(t, &m.fakeNode).client.Search(t.Context(), splitOrg, splitQuery)
	if err != nil || len(page.Hits) != 0 || page.Stale {
		t.Errorf("page = %+v, %v, expected a fresh one without hits", page, err)
	}
}

func TestPartitionWithoutMatchIsNotScored(t *testing.T) {
	m := newSearchModel()
	m.onStatistics = func(request *fakeSearch) (*pb.PartitionStatistics, error) {
		reply, err := m.answerStatistics(request)
		reply.HasNoMatch = request.PartitionId != 3
		return reply, err
	}
	m.onSearch = func(request *fakeSearch) (*pb.SearchResponse, error) {
		reply, err := m.answerSearch(request)
		if request.PartitionId == 1 {
			reply.Hits, reply.HasMore = nil, false // The home partition is called to resolve the user again.
		}
		return reply, err
	}
	page, err := startFixture(t, &m.fakeNode).client.Search(t.Context(), splitOrg, splitQuery)
	if err != nil || len(page.Hits) != 2 || page.Hits[0].ID != "2-3" || page.Hits[0].Score != 12 || page.NextCursor != "" {
		t.Errorf("page = %+v, %v, expected the hits of partition 3 with the statistics of all", page, err)
	}
}

// failingRoundDelay keeps a search that repeats its rounds until requestTimeout from occupying a core.
const failingRoundDelay = 10 * time.Millisecond

func TestSearchEndsUnderConstantMembershipChanges(t *testing.T) {
	t.Parallel()
	m := newSearchModel()
	m.afterScoring = func(uint32, *pb.SearchResponse) error {
		m.membershipTimestamp++
		return nil
	}
	f := startFixture(t, &m.fakeNode)
	if page, err := f.client.Search(t.Context(), splitOrg, splitQuery); err != nil || len(page.Hits) != 4 || page.Stale {
		t.Errorf("page = %+v, %v, expected 4 fresh hits", page, err)
	}
	// If another document's ACL changes in every round too, that document may be missing.
	m.runLocked(func() {
		m.afterScoring = func(uint32, *pb.SearchResponse) error {
			m.membershipTimestamp++
			m.otherACLWriteCount++
			return nil
		}
	})
	if page, err := f.client.Search(t.Context(), splitOrg, splitQuery); err != nil || len(page.Hits) != 4 || !page.Stale {
		t.Errorf("page = %+v, %v, expected 4 stale hits", page, err)
	}
	// If the ACLs change in every round too, no instant is known at which the user could read a hit.
	m.runLocked(func() {
		m.aclVersion, m.otherACLWriteCount = m.aclVersion+int64(m.otherACLWriteCount), 0
		m.afterScoring = func(uint32, *pb.SearchResponse) error {
			m.membershipTimestamp++
			m.aclVersion++
			time.Sleep(failingRoundDelay)
			return nil
		}
	})
	if page, err := f.client.Search(t.Context(), splitOrg, splitQuery); !client.HasCode(err, client.CodeUnavailable) {
		t.Errorf("page = %+v, %v, expected unavailable", page, err)
	}
}

// Each resolution is followed by a repair. The user loses access before the second repair, and so may not read its content.
func TestOldMembershipsNeverMeetRepairedContent(t *testing.T) {
	startModel := func(lastResolutionAsMember uint64) *client.Client {
		m := newSearchModel()
		m.onResolveUser = func(*pb.ResolveUserRequest) (*pb.ResolveUserResponse, error) {
			principals := m.getPrincipals()
			if m.repairCount++; m.isMember {
				m.membershipTimestamp++
				principals.MembershipTimestamp, m.isMember = m.membershipTimestamp, m.repairCount < lastResolutionAsMember
				if !m.isMember {
					m.membershipTimestamp++
				}
			}
			return &pb.ResolveUserResponse{Principals: principals}, nil
		}
		m.onGetDocument = m.answerGetDocument
		return startFixture(t, &m.fakeNode).client
	}
	if page, err := startModel(1).Search(t.Context(), splitOrg, splitQuery); err != nil || len(page.Hits) != 0 {
		t.Errorf("page = %+v, %v, expected no hits", page, err)
	}
	if document, err := startModel(3).GetDocumentAsUser(t.Context(), splitOrg, findIDOutsideHome(), "u"); !client.HasCode(err, client.CodeNotFound) {
		t.Errorf("document = %+v, %v, expected not_found", document, err)
	}
}

func findIDOutsideHome() string {
	id := "d"
	for keyspace.DecodeRange(getPartitionRange(1)).Contains(keyspace.GetDocumentKey(splitOrg, id)) {
		id += "d"
	}
	return id
}

func TestGetDocumentRechecksMemberships(t *testing.T) {
	for _, staysMember := range []bool{false, true} {
		m := newSearchModel()
		m.onGetDocument = func(request *pb.GetDocumentRequest) (*pb.GetDocumentResponse, error) {
			m.isMember = staysMember
			m.membershipTimestamp++
			return m.answerGetDocument(request)
		}
		_, err := startFixture(t, &m.fakeNode).client.GetDocumentAsUser(t.Context(), splitOrg, findIDOutsideHome(), "u")
		if staysMember && err != nil || !staysMember && !client.HasCode(err, client.CodeNotFound) {
			t.Errorf("staysMember=%t: error = %v", staysMember, err)
		}
	}
}

// Earlier releases computed other scores, so their cursors would repeat or skip hits.
func TestCursorOfAnEarlierVersionIsGone(t *testing.T) {
	for _, version := range []byte{1, 2, 3} {
		encoded := base64.RawURLEncoding.EncodeToString(append([]byte{version}, make([]byte, 2*aes.BlockSize)...))
		body := strings.NewReader(`{"query":"q","user":"u","cursor":"` + encoded + `"}`)
		startFixture(t, &fakeNode{}).expectProblem("POST /v1/orgs/o/search", body, 410, "first page")
	}
}
