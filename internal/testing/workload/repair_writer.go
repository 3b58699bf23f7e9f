package workload

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/history"
)

const (
	// stuckVersionOffset makes a version look like a timestamp that a source sent by mistake.
	stuckVersionOffset  = 1 << 40
	repairDocumentCount = 8
	maxReplayedPages    = 6
)

// repairWriter is the only writer of one organization. It repeats each call until it is acknowledged.
type repairWriter struct {
	*Workload
	org string

	// mutex is held during each call, and protects the other fields.
	mutex       sync.Mutex
	random      *rand.Rand
	registers   orgRegisters
	lastVersion int64
	// firstDocument is the lowest number of a document that is still written. It rises as registers are abandoned.
	firstDocument int
	isErased      bool
	// pages holds every page that was read from the feed, which ends at feedPosition.
	pages        [][]client.Operation
	feedPosition string
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (r *repairWriter) sendRandomCall(ctx context.Context) error {
	switch draw := r.random.IntN(1000); {
	case draw < 1:
		r.isErased = true
		return r.eraseOrg(ctx, r.org)
	case draw < 15 && !r.isErased:
		return r.restoreCopy(ctx)
	case draw < 150 || r.isErased:
		return r.replayPages(ctx)
	case draw < 300:
		return r.readFeed(ctx)
	default:
		return r.changeRegister(ctx, r.drawKey())
	}
}

// drawKey prefers stuck registers, so that few are stuck at a time.
func (r *repairWriter) drawKey() (key registerKey) {
	for range 3 {
		key = registerKey{
			resetOp: drawElement(r.random, client.OpResetContent, client.OpResetACL),
			id:      fmt.Sprint("t-", r.firstDocument+r.random.IntN(repairDocumentCount)),
		}
		if drawChance(r.random, 0.2) {
			key = registerKey{client.OpResetMember, "", drawElement(r.random, repairGroups...), "user:" + drawElement(r.random, repairUsers...)}
		}
		if r.registers.getRegister(key).isStuck() {
			break
		}
	}
	return key
}

// createReset returns a reset line. Its version, like that of every new line, is even and above all earlier ones that are not stuck.
func (r *repairWriter) createReset(key registerKey) client.Operation {
	r.lastVersion += 2
	return client.Operation{Op: key.resetOp, Org: r.org, ID: key.id, Group: key.group, Principal: key.principal, Version: r.lastVersion}
}

func (r *repairWriter) createWrite(key registerKey, isRemoval bool) client.Operation {
	write := r.createReset(key)
	switch {
	case key.resetOp == client.OpResetMember && isRemoval:
		write.Op = client.OpRemoveMember
	case key.resetOp == client.OpResetMember:
		write.Op = client.OpAddMember
	case key.resetOp == client.OpResetContent && isRemoval:
		write.Op = client.OpDelete
	case key.resetOp == client.OpResetContent:
		write.Op, write.Body = client.OpPut, fmt.Sprint(listingQuery, " ", r.random.IntN(3))
	case isRemoval:
		write.Op = client.OpSetACL
	default:
		user, group := "user:"+drawElement(r.random, repairUsers...), "group:"+drawElement(r.random, repairGroups...)
		write.Op, write.Allow = client.OpSetACL, []string{drawElement(r.random, "everyone", user, group)}
		if drawChance(r.random, 0.2) {
			write.Deny = []string{"group:" + drawElement(r.random, repairGroups...)}
		}
	}
	return write
}

func (r *repairWriter) changeRegister(ctx context.Context, key registerKey) error {
	register, write := r.registers.getRegister(key), r.createWrite(key, drawChance(r.random, 0.35))
	switch {
	case register.isStuck() && drawChance(r.random, 0.5):
		return r.repairRegister(ctx, key, write)
	case drawChance(r.random, 0.1):
		write = r.createReset(key)
	case !register.isStuck() && drawChance(r.random, 0.3):
		write.Version += stuckVersionOffset
	case !register.isStuck() && key.resetOp == client.OpResetContent && drawChance(r.random, 0.4):
		write.Op, write.Body, write.Attributes = client.OpSetAttributes, "", client.Attributes{listingAttribute: write.Version}
	}
	return r.sendLine(ctx, key, write)
}

func (r *repairWriter) sendLine(ctx context.Context, key registerKey, line client.Operation) error {
	expected := registerModel{current: line}
	if register := r.registers.getRegister(key); line.Op == key.resetOp {
		expected = registerModel{}
	} else if register.isStuck() {
		expected = registerModel{current: register.current, superseded: line}
	} else if line.Op == client.OpSetAttributes {
		expected = registerModel{current: register.current, attributesVersion: line.Version}
	}
	return r.updateRegister(ctx, key, expected, formatLine(line), func(ctx context.Context, router *client.Client) error {
		return writeLines(ctx, router, []client.Operation{line}, false)
	})
}

// repairRegister sends write as a repair. In half of the draws it is older than a write that the stuck version has superseded,
// and so must not take effect: a delete or an empty ACL takes its place, and any other write makes it a conflict.
func (r *repairWriter) repairRegister(ctx context.Context, key registerKey, write client.Operation) error {
	previous, expected := *r.registers.getRegister(key), registerModel{current: write}
	if previous.superseded.Version != 0 && drawChance(r.random, 0.5) {
		write.Version, expected = previous.superseded.Version-1, previous
		if isRemoval(previous.superseded) && key.resetOp != client.OpResetMember {
			expected = registerModel{current: previous.superseded}
		}
	}
	var minStuckVersion int64
	if key.resetOp == client.OpResetACL {
		// A replayed put may have carried the stuck ACL, below which nothing is then known.
		minStuckVersion = previous.current.Version
	}
	return r.updateRegister(ctx, key, expected, "the repair "+formatLine(write), func(ctx context.Context, router *client.Client) error {
		_, err := router.RepairVersions(ctx, minStuckVersion, previous.current.Version, write)
		if expected.isStuck() && client.HasCode(err, client.CodeVersionConflict) {
			return nil
		}
		return err
	})
}

func (r *repairWriter) updateRegister(ctx context.Context, key registerKey, expected registerModel, description string, attempt attemptFunc) error {
	register := r.registers.getRegister(key)
	if register.isAbandoned || r.isErased {
		return nil
	}
	*register = expected
	retryCount, err := r.sendTransition(ctx, r.org, description, r.registers.listDocuments(), attempt)
	if retryCount > 0 {
		register.isAbandoned = true
		r.firstDocument++
	}
	return err
}

// readFeed takes a full backup or an incremental one.
func (r *repairWriter) readFeed(ctx context.Context) error {
	request := client.ChangesRequest{Org: r.org, After: drawElement(r.random, "", r.feedPosition), Limit: drawElement(r.random, 5, 20, 1000)}
	return r.readFeedPages(ctx, request, func(page *client.ChangesResponse) {
		if r.feedPosition = page.Next; len(page.Changes) > 0 {
			r.pages = append(r.pages, page.Changes)
		}
	})
}

// drawReplay returns the lines of pages and of some random ones, addressed to org, and shuffled in half of the draws.
func (r *repairWriter) drawReplay(org string, pages ...[]client.Operation) []client.Operation {
	lines := slices.Concat(pages...)
	for range min(len(r.pages), 1+r.random.IntN(maxReplayedPages)) {
		lines = append(lines, drawElement(r.random, r.pages...)...)
	}
	if drawChance(r.random, 0.5) {
		r.random.Shuffle(len(lines), func(a, b int) { lines[a], lines[b] = lines[b], lines[a] })
	}
	for index := range lines {
		lines[index].Org = org
	}
	return lines
}

// replayPages sends earlier pages of the organization's feed back to it, which must change nothing.
func (r *repairWriter) replayPages(ctx context.Context) error {
	return r.replayLines(ctx, r.org, r.drawReplay(r.org), r.isErased)
}

// restoreCopy replays every page into a new organization, which must then equal this one. It erases that, and replays again.
func (r *repairWriter) restoreCopy(ctx context.Context) error {
	if err := r.readFeed(ctx); err != nil {
		return err
	}
	org := fmt.Sprintf("%s-copy-%08x", r.org, r.random.Uint32())
	if err := r.replayLines(ctx, org, r.drawReplay(org, r.pages...), false); err != nil {
		return err
	}
	if err := r.eraseOrg(ctx, org); err != nil {
		return err
	}
	return r.replayLines(ctx, org, r.drawReplay(org), true)
}

func (r *repairWriter) replayLines(ctx context.Context, org string, lines []client.Operation, isErased bool) error {
	if len(lines) == 0 {
		return nil
	}
	var expected map[string]history.ExpectedDocument
	if !isErased {
		expected = r.registers.listDocuments()
	}
	_, err := r.sendTransition(ctx, org, fmt.Sprintf("a replay of %d lines", len(lines)), expected,
		func(ctx context.Context, router *client.Client) error {
			return writeLines(ctx, router, lines, isErased)
		})
	return err
}

func (r *repairWriter) eraseOrg(ctx context.Context, org string) error {
	_, err := r.sendTransition(ctx, org, "the erasure", nil, func(ctx context.Context, router *client.Client) error {
		_, err := router.EraseOrg(ctx, org)
		return err
	})
	return err
}

// writeLines returns the first error of a line. If isErased, org_erased is none.
func writeLines(ctx context.Context, router *client.Client, lines []client.Operation, isErased bool) error {
	response, err := router.WriteBulk(ctx, lines)
	if err != nil {
		return err
	}
	for index, item := range response.Items {
		if err := item.GetError(); err != nil && (!isErased || item.Code != client.CodeOrgErased) {
			return fmt.Errorf("line %s: %w", formatLine(lines[index]), err)
		}
	}
	return nil
}

func formatLine(line client.Operation) string {
	encoded, _ := json.Marshal(line) // The lines of a repairWriter hold only strings and integers.
	return string(encoded)
}
