package workload

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/history"
)

const (
	// stuckVersionOffset makes a version look like a timestamp that a source sent by mistake.
	stuckVersionOffset  = 1 << 40
	repairDocumentCount = 8
	shuffledLineCount   = 4
)

// repairWriter is the only writer of one organization. It repeats each call until it is answered. An attempt with an
// unknown outcome can arrive at any later time, and must then change nothing.
type repairWriter struct {
	*Workload
	org string

	// mutex is held during each call, and protects the other fields.
	mutex       sync.Mutex
	random      *rand.Rand
	registers   orgRegisters
	lastVersion int64
	isErased    bool
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (r *repairWriter) sendRandomCall(ctx context.Context) error {
	key := r.drawKey()
	register, write := r.registers.getRegister(key), r.drawWrite(key)
	switch {
	case r.isErased:
		return r.sendRefusedLine(ctx, write, client.CodeOrgErased)
	case drawChance(r.random, 0.001):
		return r.eraseOrg(ctx)
	case register.isStuck() && drawChance(r.random, 0.5):
		return r.beginRepair(ctx, key)
	case register.isStuck():
	case register.isClosed() && drawChance(r.random, 0.5):
		return r.completeRepair(ctx, key)
	case register.discarded.Version != 0 && drawChance(r.random, 0.1):
		return r.sendRefusedLine(ctx, register.discarded, client.CodeVersionFenced)
	case drawChance(r.random, 0.15):
		return r.sendShuffledLines(ctx, key)
	case write.Op != client.OpSetAttributes && drawChance(r.random, 0.2):
		write.Version += stuckVersionOffset
	case write.Op == client.OpPut && drawChance(r.random, 0.2):
		write.Op, write.Body = client.OpAwaitText, ""
	case !slices.Equal(write.Allow, register.current.Allow) && !register.isClosed() && drawChance(r.random, 0.3):
		// This stands for the ACL of a refused put. Any later put ends the wait.
		write.AwaitedVersion = write.Version
	}
	return r.sendLines(ctx, key, write)
}

// drawKey prefers the registers that hide a document or ignore writes, so that few do at a time.
func (r *repairWriter) drawKey() (key client.Register) {
	for range 6 {
		key = client.Register{Kind: drawElement(r.random, client.RegisterContent, client.RegisterACL), ID: fmt.Sprint("t-", r.random.IntN(repairDocumentCount))}
		if drawChance(r.random, 0.2) {
			key = client.Register{Kind: client.RegisterMembership, Group: drawElement(r.random, repairGroups...), Principal: "user:" + drawElement(r.random, repairUsers...)}
		}
		if register := r.registers.getRegister(key); register.isStuck() || register.isClosed() || register.isAwaiting() {
			break
		}
	}
	return key
}

func (r *repairWriter) drawWrite(key client.Register) client.Operation {
	write := r.createWrite(key, drawChance(r.random, 0.25))
	if key.Kind == client.RegisterContent && drawChance(r.random, 0.3) {
		write.Op, write.Body, write.Attributes = client.OpSetAttributes, "", client.Attributes{listingAttribute: write.Version}
	}
	return write
}

// createWrite returns a line whose version is above all earlier ones that are not stuck.
func (r *repairWriter) createWrite(key client.Register, isRemoval bool) client.Operation {
	r.lastVersion++
	write := client.Operation{Org: r.org, ID: key.ID, Group: key.Group, Principal: key.Principal, Version: r.lastVersion}
	switch {
	case key.Kind == client.RegisterMembership && isRemoval:
		write.Op = client.OpRemoveMember
	case key.Kind == client.RegisterMembership:
		write.Op = client.OpAddMember
	case key.Kind == client.RegisterContent && isRemoval:
		write.Op = client.OpDelete
	case key.Kind == client.RegisterContent:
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

// sendCall records that attempt leads to the present state of registers.
func (r *repairWriter) sendCall(ctx context.Context, description string, attempt attemptFunc) error {
	return r.sendTransition(ctx, r.org, description, r.registers.listDocuments(), attempt)
}

// sendShuffledLines sends no delete, so that the lines share one record and no search sees a state between them.
func (r *repairWriter) sendShuffledLines(ctx context.Context, key client.Register) error {
	var lines []client.Operation
	for len(lines) < shuffledLineCount {
		if line := r.drawWrite(key); line.Op != client.OpDelete {
			lines = slices.Insert(lines, r.random.IntN(len(lines)+1), line)
		}
	}
	return r.sendLines(ctx, key, lines...)
}

func (r *repairWriter) sendLines(ctx context.Context, key client.Register, lines ...client.Operation) error {
	isRecorded := !r.registers.getRegister(key).isStuck() && lines[0].Op != client.OpAwaitText
	for _, line := range lines {
		r.registers.applyLine(key, line)
	}
	body := encodeLines(lines...)
	return r.sendCall(ctx, string(body), func(ctx context.Context, router *client.Client) error {
		isFirstAttempt, start := isRecorded, r.GetTime()
		isRecorded = false
		response, err := router.WriteBulkLines(ctx, body)
		if err != nil {
			return err
		}
		if isFirstAttempt {
			r.recordBulk(start, lines, response)
		}
		return getFirstError(response)
	})
}

func (r *repairWriter) recordBulk(start history.Time, lines []client.Operation, response *client.BulkResponse) {
	bulk := &history.Bulk{
		Call: history.Call{Start: start, End: r.GetTime(), Outcome: history.OutcomeOK}, Org: r.org,
		SupersededCount: response.SupersededACLCount + response.SupersededMembershipCount,
	}
	for index, line := range lines {
		if bulk.Lines = append(bulk.Lines, history.BulkLine{Op: line.Op, Version: line.Version}); index < len(response.Items) {
			bulk.Lines[index].Item = response.Items[index]
		}
	}
	r.recorder.AddRecord(history.Record{Bulk: bulk})
}

// sendRefusedLine fails unless line gets expectedCode.
func (r *repairWriter) sendRefusedLine(ctx context.Context, line client.Operation, expectedCode string) error {
	body := encodeLines(line)
	return r.sendCall(ctx, "the refused line "+string(body), func(ctx context.Context, router *client.Client) error {
		response, err := router.WriteBulkLines(ctx, body)
		if err == nil {
			err = getFirstError(response)
		}
		if err == nil {
			return &client.Error{Status: http.StatusOK, Detail: "the line has succeeded, expected " + expectedCode}
		} else if client.HasCode(err, expectedCode) {
			return nil
		}
		return err
	})
}

func (r *repairWriter) beginRepair(ctx context.Context, key client.Register) error {
	register := r.registers.getRegister(key)
	request := client.BeginRepairRequest{Register: key, StuckVersion: register.current.Version, MinStuckVersion: register.current.Version, IfEpoch: register.epoch}
	// Writes between the two steps are newer than the completion, and must win.
	*register = registerModel{epoch: register.epoch + 1, discarded: register.current, completion: r.createWrite(key, drawChance(r.random, 0.25))}
	return r.sendCall(ctx, fmt.Sprintf("the beginning of the repair %+v", request), func(ctx context.Context, router *client.Client) error {
		state, err := router.BeginRepair(ctx, r.org, request)
		if err == nil {
			register.repairToken = state.RepairToken
		}
		return err
	})
}

func (r *repairWriter) completeRepair(ctx context.Context, key client.Register) error {
	register := r.registers.getRegister(key)
	token, write := register.repairToken, register.completion
	register.repairToken, register.completion = "", client.Operation{}
	register.mergeWrite(write)
	return r.sendCall(ctx, "the completion "+string(encodeLines(write)), func(ctx context.Context, router *client.Client) error {
		_, err := router.CompleteRepair(ctx, token, write)
		return err
	})
}

func (r *repairWriter) eraseOrg(ctx context.Context) error {
	r.isErased, r.registers = true, orgRegisters{}
	return r.sendCall(ctx, "the erasure", func(ctx context.Context, router *client.Client) error {
		_, err := router.EraseOrg(ctx, r.org)
		return err
	})
}

func getFirstError(response *client.BulkResponse) error {
	for _, item := range response.Items {
		if err := item.GetError(); err != nil {
			return fmt.Errorf("line %d: %w", item.Line, err)
		}
	}
	return nil
}

func encodeLines(lines ...client.Operation) []byte {
	var body bytes.Buffer
	for _, line := range lines {
		_ = json.NewEncoder(&body).Encode(line) // The lines of a repairWriter hold only strings and integers.
	}
	return bytes.TrimSpace(body.Bytes())
}
