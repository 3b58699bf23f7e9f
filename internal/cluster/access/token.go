// Package access signs and verifies bearer tokens, and bounds how long a router may rely on its
// copy of the token registry.
package access

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"hash"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/pb"
)

const tokenPrefix = "gs1_"

// RootTokenID identifies the token in the credentials directory, which is not in the registry.
const RootTokenID = "root"

var tokenEncoding = base64.RawURLEncoding.Strict()

// HasTokenPrefix reports whether text starts like every token but the root token.
func HasTokenPrefix(text string) bool { return strings.HasPrefix(text, tokenPrefix) }

// Signer converts between claims and bearer tokens, which have the form
//
//	"gs1_" base64url(pb.TokenClaims | HMAC-SHA256(pb.TokenClaims))
//
// It is safe for concurrent use.
type Signer struct{ macs sync.Pool }

// NewSigner takes a key that all routers of a cluster share.
func NewSigner(key []byte) *Signer {
	return &Signer{macs: sync.Pool{New: func() any { return hmac.New(sha256.New, key) }}}
}

func (s *Signer) computeMAC(payload []byte) []byte {
	mac := s.macs.Get().(hash.Hash)
	defer s.macs.Put(mac)
	mac.Reset()
	mac.Write(payload)
	return mac.Sum(nil)
}

// SignClaims returns the bearer token for claims.
func (s *Signer) SignClaims(claims *pb.TokenClaims) (string, error) {
	payload, err := claims.MarshalVT()
	if err != nil {
		return "", err
	}
	return tokenPrefix + tokenEncoding.EncodeToString(append(payload, s.computeMAC(payload)...)), nil
}

// VerifyToken returns the claims of token, or nil unless SignClaims returned it under the same key.
// It checks neither expiry nor revocation.
func (s *Signer) VerifyToken(token string) *pb.TokenClaims {
	encoded, hasPrefix := strings.CutPrefix(token, tokenPrefix)
	data, err := tokenEncoding.DecodeString(encoded)
	if !hasPrefix || err != nil || len(data) < sha256.Size {
		return nil
	}
	payload, mac := data[:len(data)-sha256.Size], data[len(data)-sha256.Size:]
	claims := &pb.TokenClaims{}
	if !hmac.Equal(mac, s.computeMAC(payload)) || claims.UnmarshalVT(payload) != nil {
		return nil
	}
	return claims
}

const tokenIDBytes = 8

// IsTokenID reports whether text is RootTokenID, or has the form of a result of GenerateTokenID.
func IsTokenID(text string) bool {
	_, err := hex.DecodeString(text)
	return text == RootTokenID || err == nil && len(text) == 2*tokenIDBytes
}

// GenerateTokenID returns 16 random hexadecimal digits.
func GenerateTokenID() string {
	var id [tokenIDBytes]byte
	_, _ = rand.Read(id[:]) // It never fails.
	return hex.EncodeToString(id[:])
}

// IsExpired reports whether claims have an expiry time that is not after now.
func IsExpired(claims *pb.TokenClaims, now time.Time) bool {
	return claims.ExpiryTime != 0 && now.Unix() >= claims.ExpiryTime
}

// CoversOrg reports whether org is within the scope of claims.
func CoversOrg(claims *pb.TokenClaims, org string) bool {
	return len(claims.Orgs) == 0 || slices.Contains(claims.Orgs, org)
}

// FindRecord returns the index of id in records, which are in ID order, or where to insert it.
func FindRecord(records []*pb.TokenRecord, id string) (index int, isFound bool) {
	return slices.BinarySearchFunc(records, id, func(record *pb.TokenRecord, id string) int { return strings.Compare(record.Claims.GetId(), id) })
}

// IsRevoked judges claims by the registry in clusterMap. It is false if IsNewerThanMap, which the caller must rule out.
// Any other token needs a record: a lost record denies.
func IsRevoked(claims *pb.TokenClaims, clusterMap *pb.ClusterMap) bool {
	if index, isFound := FindRecord(clusterMap.Tokens, claims.Id); isFound {
		// A late attempt to create the token can register its ID again, after the revoked record was pruned.
		record := clusterMap.Tokens[index]
		return record.RevocationRevision != 0 || claims.MapVersion != 0 && claims.MapVersion < record.Claims.MapVersion
	}
	return !IsNewerThanMap(claims, clusterMap)
}

// IsNewerThanMap reports whether the token is from a later map of the same cluster. Restored disks may have lost that map.
func IsNewerThanMap(claims *pb.TokenClaims, clusterMap *pb.ClusterMap) bool {
	return claims.ClusterId == clusterMap.ClusterId && claims.MapVersion > clusterMap.Version
}
