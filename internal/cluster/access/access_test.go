package access

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestOnlyTheSignedTokenVerifies(t *testing.T) {
	signer, claims := NewSigner([]byte("key")), &pb.TokenClaims{Id: GenerateTokenID(), Role: pb.Role_ROLE_SEARCH, Orgs: []string{"acme"}, User: "u1"}
	token, err := signer.SignClaims(claims)
	if err != nil || !signer.VerifyToken(token).EqualVT(claims) {
		t.Fatalf("claims are %v with error %v, expected %v", signer.VerifyToken(token), err, claims)
	}
	if NewSigner([]byte("other key")).VerifyToken(token) != nil {
		t.Error("another key verifies the token")
	}
	for i := range token {
		altered := []byte(token)
		altered[i] ^= 1
		if signer.VerifyToken(string(altered)) != nil || signer.VerifyToken(token[:i]) != nil {
			t.Errorf("the token verifies although it is altered or cut at byte %d", i)
		}
	}
}

func TestRegistryDecidesRevocation(t *testing.T) {
	clusterMap := &pb.ClusterMap{Version: 10, Tokens: []*pb.TokenRecord{{Claims: &pb.TokenClaims{Id: "a"}}, {Claims: &pb.TokenClaims{Id: "b"}, RevocationRevision: 3}}}
	for claims, expected := range map[*pb.TokenClaims]bool{
		{Id: "a", MapVersion: 5}: false, {Id: "b", MapVersion: 5}: true, {Id: "forgotten", MapVersion: 10}: true, {Id: "newer", MapVersion: 11}: false,
	} {
		if actual := IsRevoked(claims, clusterMap); actual != expected {
			t.Errorf("IsRevoked(%v) = %v, expected %v", claims, actual, expected)
		}
	}
}

func TestLeaseCountsFromTheStartOfAConfirmation(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		const confirmationDuration = 500 * time.Millisecond
		var callCount atomic.Int32
		var isCutOff atomic.Bool
		lease := NewLease(func(context.Context) error {
			callCount.Add(1)
			if time.Sleep(confirmationDuration); isCutOff.Load() {
				return errors.New("cut off")
			}
			return nil
		})
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute) // Run has to return before the test does.
		defer cancel()
		go lease.Run(ctx)
		if time.Sleep(time.Minute); callCount.Load() != 0 {
			t.Error("an unused lease was renewed")
		}
		expectValidity := func(timeout time.Duration, expected bool) {
			t.Helper()
			if actual := lease.WaitUntilValid(ctx, timeout); actual != expected {
				t.Fatalf("validity is %v, expected %v", actual, expected)
			}
		}
		expectValidity(time.Second, true)
		isCutOff.Store(true)
		time.Sleep(LeaseDuration - confirmationDuration - time.Millisecond)
		expectValidity(0, true)
		time.Sleep(time.Millisecond)
		expectValidity(time.Second, false)
		isCutOff.Store(false)
		expectValidity(2*time.Second, true)
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			expectValidity(0, true)
		}
	})
}

func TestTokenWithoutRecordMustNameTheCluster(t *testing.T) {
	clusterMap := &pb.ClusterMap{ClusterId: 7, Version: 10, Tokens: []*pb.TokenRecord{{Claims: &pb.TokenClaims{Id: "a"}}}}
	for claims, expected := range map[*pb.TokenClaims]bool{
		{Id: "a", MapVersion: 5}: false, {Id: "b", MapVersion: 11}: true,
		{Id: "b", MapVersion: 11, ClusterId: 7}: false, {Id: "b", MapVersion: 11, ClusterId: 8}: true,
	} {
		if actual := IsRevoked(claims, clusterMap); actual != expected {
			t.Errorf("IsRevoked(%v) = %v, expected %v", claims, actual, expected)
		}
	}
}

func TestLeaseExpiresByEitherClock(t *testing.T) {
	for name, c := range map[string]struct{ runningDuration, wallClockStep time.Duration }{
		"the machine was suspended": {0, LeaseDuration}, "the wall clock was set back": {LeaseDuration, -time.Hour},
	} {
		fakeclock.RunTest(t, func(t *testing.T) {
			lease := NewLease(func(context.Context) error { return nil })
			if err := lease.renewLease(t.Context()); err != nil || !lease.checkValidity() {
				t.Fatalf("a renewed lease is invalid (error %v)", err)
			}
			time.Sleep(c.runningDuration)
			lease.readWallClock = func() time.Time { return time.Now().Round(0).Add(c.wallClockStep) }
			if lease.checkValidity() {
				t.Errorf("%s: the lease is still valid", name)
			}
		})
	}
}
