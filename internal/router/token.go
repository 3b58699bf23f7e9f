package router

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/identifier"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/access"
	"github.com/genswitch/genswitch/internal/router/auth"
)

const (
	// maxTokenOrgs keeps the largest token within maxHeaderBytes.
	maxTokenOrgs        = 100
	maxTokenTTL         = 100 * 365 * 24 * time.Hour
	defaultUserTokenTTL = time.Hour
	maxUserTokenTTL     = 24 * time.Hour
	// revocationTimeout and access.RevocationDelay stay under 10 s together.
	revocationTimeout = 5500 * time.Millisecond
)

type createTokenJSON struct {
	api.CreateTokenRequest
	Name       *string `json:"name"`
	User       *string `json:"user"`
	TTLSeconds *int64  `json:"ttl_seconds"`
}

type createUserTokenJSON struct {
	api.CreateUserTokenRequest
	TTLSeconds *int64 `json:"ttl_seconds"`
}

func convertUnixTime(seconds int64) time.Time { return time.Unix(seconds, 0).UTC() }

func formatToken(record *pb.TokenRecord) *api.AccessToken {
	claims := record.Claims
	formatted := &api.AccessToken{ID: claims.Id, Name: record.Name, Role: auth.RoleNames[claims.Role], Orgs: claims.Orgs, User: claims.User,
		Attributes: claims.Attributes, State: "active", CreatedBy: record.CreatorId, CreatedAt: convertUnixTime(record.CreationTime)}
	if claims.ExpiryTime != 0 {
		formatted.ExpiresAt = convertUnixTime(claims.ExpiryTime)
	}
	if record.RevocationRevision != 0 {
		formatted.State = "revoked"
	} else if access.IsExpired(claims, time.Now()) {
		formatted.State = "expired"
	}
	return formatted
}

// computeExpiryTime returns the expiry of a token that x creates: after ttlSeconds unless that is nil,
// and no later than the token of x expires. 0 means never.
func (x *exchange) computeExpiryTime(ttlSeconds *int64, maxTTL time.Duration) (int64, error) {
	if ttlSeconds == nil {
		return x.claims.ExpiryTime, nil
	}
	if maxSeconds := int64(maxTTL.Seconds()); *ttlSeconds < 1 || *ttlSeconds > maxSeconds {
		return 0, newInvalidError("ttl_seconds is %d, expected 1 to %d", *ttlSeconds, maxSeconds)
	}
	expiryTime := x.startTime.Unix() + *ttlSeconds
	return min(expiryTime, cmp.Or(x.claims.ExpiryTime, expiryTime)), nil
}

// buildClaims refuses an empty orgs or user, which would otherwise widen the scope silently.
func (body *createTokenJSON) buildClaims() (*pb.TokenClaims, error) {
	claims := &pb.TokenClaims{Id: access.GenerateTokenID(), Orgs: slices.Compact(slices.Sorted(slices.Values(body.Orgs))), User: getValue(body.User)}
	for role, name := range auth.RoleNames {
		if name == body.Role {
			claims.Role = role
		}
	}
	if claims.Role == pb.Role_ROLE_UNSPECIFIED {
		return nil, newInvalidError("role is %.40q, expected admin, write or search", body.Role)
	}
	if body.Orgs != nil && len(body.Orgs) == 0 || len(body.Orgs) > maxTokenOrgs {
		return nil, newInvalidError("orgs has %d elements, expected 1 to %d, or no orgs for all organizations", len(body.Orgs), maxTokenOrgs)
	}
	for i, org := range body.Orgs {
		if err := identifier.Validate(fmt.Sprintf("orgs[%d]", i), org); err != nil {
			return nil, err
		}
	}
	claims.Attributes = body.Attributes
	if err := validateAttributeScope(body.Attributes, claims.User); err != nil || body.User == nil {
		return claims, err
	}
	if claims.Role != pb.Role_ROLE_SEARCH || len(claims.Orgs) != 1 {
		return nil, newInvalidError("user requires the role search and exactly one element in orgs")
	}
	return claims, validateUnprefixedID("user", claims.User)
}

// rejectNullFields keeps a client's unset variable from passing for an absent limit.
func rejectNullFields(body []byte, nullableNames ...string) error {
	var fields map[string]jsontext.Value
	if err := decodeJSON(body, &fields); err != nil {
		return err
	}
	for name, value := range fields {
		if value.Kind() == 'n' && !slices.Contains(nullableNames, name) {
			return newInvalidError("%s is null, expected a value or no such field", name)
		}
	}
	return nil
}

func (s *server) handleCreateToken(ctx context.Context, x *exchange) (response, error) {
	var body createTokenJSON
	if err := cmp.Or(decodeJSON(x.body, &body), rejectNullFields(x.body)); err != nil {
		return response{}, err
	}
	claims, err := body.buildClaims()
	if err == nil && body.Name != nil {
		err = identifier.Validate("name", *body.Name)
	}
	if err == nil {
		claims.ExpiryTime, err = x.computeExpiryTime(body.TTLSeconds, maxTokenTTL)
	}
	if err != nil {
		return response{}, err
	}
	x.auditFields = []any{"created_token_id", claims.Id, "role", body.Role, "orgs", claims.Orgs, "user", claims.User}
	record, err := callControl(ctx, s, pb.ControlClient.CreateToken, &pb.TokenRecord{
		Claims: claims, Name: getValue(body.Name), CreatorId: x.claims.Id, CreationTime: x.startTime.Unix(),
	})
	if err != nil {
		return response{}, err
	}
	// The token then works on this router even if the control group stops. A refusal would only lose the secret of a committed token.
	_ = s.waitForCommittedChange(ctx, func(m *pb.ClusterMap) bool { return m.Version >= record.Claims.GetMapVersion() })
	return s.buildTokenResponse(record)
}

// handleCreateUserToken narrows the caller's token to one user. The result is not stored, so it costs
// no consensus, and it is revoked with the caller's.
func (s *server) handleCreateUserToken(_ context.Context, x *exchange) (response, error) {
	if x.claims.User != "" || x.claims.Role != pb.Role_ROLE_SEARCH {
		return response{}, apierror.New(apierror.Forbidden, "token %s cannot issue user tokens: expected the role search and no user", x.claims.Id)
	}
	var body createUserTokenJSON
	if err := cmp.Or(decodeJSON(x.body, &body), rejectNullFields(x.body, "ttl_seconds")); err != nil {
		return response{}, err
	}
	expiryTime, err := x.computeExpiryTime(cmp.Or(body.TTLSeconds, new(int64(defaultUserTokenTTL.Seconds()))), maxUserTokenTTL)
	if err := cmp.Or(validateUnprefixedID("user", body.User), validateAttributeScope(body.Attributes, body.User), err); err != nil {
		return response{}, err
	}
	claims := &pb.TokenClaims{
		Id: x.claims.Id, ClusterId: x.claims.ClusterId, MapVersion: x.claims.MapVersion, ExpiryTime: expiryTime,
		Role: pb.Role_ROLE_SEARCH, Orgs: []string{x.org}, User: body.User, Attributes: body.Attributes,
	}
	return s.buildTokenResponse(&pb.TokenRecord{Claims: claims, CreationTime: x.startTime.Unix()})
}

func (s *server) buildTokenResponse(record *pb.TokenRecord) (_ response, err error) {
	body := formatToken(record)
	body.Token, err = s.authorizer.Signer.SignClaims(record.Claims)
	return response{status: http.StatusCreated, body: body}, err
}

func (s *server) handleListTokens(ctx context.Context, _ *exchange) (response, error) {
	reply, err := callControl(ctx, s, pb.ControlClient.ListTokens, &pb.ListTokensRequest{})
	if err != nil {
		return response{}, err
	}
	slices.SortFunc(reply.Tokens, func(a, b *pb.TokenRecord) int { return cmp.Compare(a.Claims.MapVersion, b.Claims.MapVersion) })
	body := &api.TokenList{}
	for _, record := range reply.Tokens {
		body.Tokens = append(body.Tokens, *formatToken(record))
	}
	return response{body: body}, nil
}

// handleRevokeToken returns 200 only after every lease that predates the revocation has expired.
func (s *server) handleRevokeToken(ctx context.Context, x *exchange) (response, error) {
	if x.id == access.RootTokenID {
		return response{}, newInvalidError("token %s is not in the registry: replace admin-token in the credentials and restart the routers", x.id)
	}
	includesDescendants, err := x.getQueryBoolean("descendants")
	if err != nil {
		return response{}, err
	}
	callContext, cancel := context.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	reply, err := callControl(callContext, s, pb.ControlClient.RevokeToken, &pb.RevokeTokenRequest{Id: x.id, IncludesDescendants: includesDescendants})
	if err == nil {
		err = s.waitForCommittedChange(callContext, func(m *pb.ClusterMap) bool {
			return m.Configuration.Revision >= reply.Record.RevocationRevision
		})
	}
	if err != nil {
		return response{}, err
	}
	if !ctxtime.TrySleep(ctx, access.RevocationDelay) {
		return response{}, ctx.Err()
	}
	return response{body: formatToken(reply.Record)}, checkPossibleDescendants(x, reply.PossibleDescendants)
}

// checkPossibleDescendants keeps a revocation from reporting success while a token that may descend from its own is valid.
func checkPossibleDescendants(x *exchange, records []*pb.TokenRecord) error {
	var validIDs []string
	for _, record := range records {
		if !access.IsExpired(record.Claims, x.startTime) {
			validIDs = append(validIDs, record.Claims.Id)
		}
	}
	if len(validIDs) == 0 {
		return nil
	}
	return apierror.New(apierror.UnknownDescendants, "token %s and its known descendants are revoked, but an earlier version did not keep all creators, "+
		"so these valid tokens may also descend from it: %s; revoke each that you did not create", x.id, strings.Join(validIDs, ", "))
}
