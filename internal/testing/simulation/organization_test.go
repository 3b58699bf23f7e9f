package simulation

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"

	"github.com/genswitch/genswitch/client"
)

// completion is the second step of a repair. It is sent late, repeatedly, and to later clusters.
type completion struct {
	token string
	line  client.Operation
}

// organization sends one request at a time, so its model follows the cluster exactly.
type organization struct {
	name        string
	random      *rand.Rand
	source      *sourceSystem
	completions []completion
	// backupModel is model at the last backup.
	model, backupModel orgModel
	trace              []string
	eventCounts        map[string]int
}

func newOrganization(seed uint64, index int) *organization {
	name, random := fmt.Sprint("org", index), rand.New(rand.NewPCG(seed, uint64(index)))
	// Every other organization has sections.
	sectionRandom := []*rand.Rand{rand.New(rand.NewPCG(^seed, uint64(index))), nil}[index%2]
	return &organization{
		name: name, random: random, source: newSourceSystem(name, random, sectionRandom), model: newOrgModel(), backupModel: newOrgModel(), eventCounts: map[string]int{},
	}
}

func (o *organization) recordEvent(kind string, details ...any) {
	encoded, _ := json.Marshal(details) // These are types of the API.
	o.trace = append(o.trace, fmt.Sprintf("%s %s", kind, encoded))
	o.eventCounts[kind]++
}

func convertToItem(result *client.WriteResult, err error) client.BulkItem {
	if err == nil {
		return client.BulkItem{Status: http.StatusOK, WriteResult: *result}
	}
	if problem, ok := errors.AsType[*client.Error](err); ok {
		return client.BulkItem{Status: problem.Status, Code: problem.Code, Detail: problem.Detail, WriteResult: client.WriteResult{ACLResult: problem.ACLResult}}
	}
	return client.BulkItem{Status: http.StatusServiceUnavailable, Code: client.CodeUnavailable, Detail: err.Error()}
}

// sendLines makes one attempt through router, and checks its outcome.
func (o *organization) sendLines(c *cluster, router *client.Client, lines []client.Operation) (items []client.BulkItem, err error) {
	if line := lines[0]; len(lines) == 1 && line.Op == client.OpPut {
		document := client.Document{Version: line.Version, Title: line.Title, Sections: line.Sections.Texts, Attributes: line.Attributes, ACL: line.ACL, Epoch: line.Epoch}
		items = append(items, convertToItem(router.PutDocument(c.ctx, o.name, line.ID, document)))
	} else if response, err := router.WriteBulk(c.ctx, lines); err != nil {
		items = slices.Repeat([]client.BulkItem{convertToItem(nil, err)}, len(lines))
	} else {
		items = response.Items
	}
	o.recordEvent("request")
	for index, item := range items {
		o.recordEvent(cmp.Or(item.Code, item.Result), lines[index], item.ACLResult, item.Detail)
	}
	return items, o.model.checkRequest(lines, items)
}

// setEpochs lets lines pass the fences.
func (o *organization) setEpochs(lines []client.Operation) {
	for index := range lines {
		line := &lines[index]
		if line.Epoch = o.model[getRegisterName(*line)].epoch; line.ACL != nil {
			line.ACL = new(*line.ACL)
			line.ACL.Epoch = o.model[getACLName(line.ID)].epoch
		}
	}
}

// beginRepair discards stuck, and then reads the source.
func (o *organization) beginRepair(c *cluster, name client.Register, stuck value) error {
	request := client.BeginRepairRequest{Register: name, StuckVersion: stuck.version, IfEpoch: o.model[name].epoch}
	request.MinStuckVersion = min(stuck.version, mistakenVersion)
	state, err := c.healthyRouter.BeginRepair(c.ctx, o.name, request)
	o.recordEvent("begin", request, state)
	if client.IsTransient(err) {
		return errAmbiguousState
	} else if err != nil {
		return err
	}
	o.model[name].beginRepair(stuck, request.MinStuckVersion, state.RepairToken)
	o.completions = append(o.completions, completion{state.RepairToken, o.source.readRegister(name)})
	return nil
}

func (o *organization) completeRepair(c *cluster, step completion) error {
	item := convertToItem(c.healthyRouter.CompleteRepair(c.ctx, step.token, step.line))
	o.recordEvent("complete", step.token, step.line, item)
	return o.model.checkCompletion(step, item)
}

func (o *organization) findCompletion(name client.Register) completion {
	return o.completions[slices.IndexFunc(o.completions, func(step completion) bool {
		return step.token == o.model[name].token && getRegisterName(step.line) == name
	})]
}

// advanceRepair takes the next step for one of the registers that need a repair.
func (o *organization) advanceRepair(c *cluster) error {
	names := listRegisterNames()
	for _, index := range o.random.Perm(len(names)) {
		switch name, register := names[index], o.model[names[index]]; {
		case register.getHighestValue().version > o.source.state[name].getAttributes().version:
			return o.beginRepair(c, name, register.getHighestValue())
		case register.isRepairing:
			return o.completeRepair(c, o.findCompletion(name))
		case register.isClosed():
			return o.beginRepair(c, name, value{})
		}
	}
	return nil
}

func (o *organization) runStep(c *cluster) error {
	switch choice := o.random.IntN(22); {
	case choice == 0 && len(o.completions) > 0:
		return o.completeRepair(c, drawElement(o.random, o.completions...))
	case choice == 1:
		return o.beginRepair(c, drawElement(o.random, listRegisterNames()...), value{})
	case choice <= 7:
		return o.advanceRepair(c)
	default:
		lines := o.source.drawRequest()
		if choice == 8 {
			o.setEpochs(lines)
		}
		_, err := o.sendLines(c, drawElement(o.random, c.healthyRouter, c.healthyRouter, c.healthyRouter, c.overloadedRouter), lines)
		return err
	}
}

func (o *organization) runRound(c *cluster) error {
	for range stepsPerRound {
		if err := o.runStep(c); err != nil {
			return err
		}
		if err := c.compareSearch(o.name, o.model, drawElement(o.random, users...), "ticket"); err != nil {
			return err
		}
	}
	return c.compareOrg(o.name, o.model)
}

func (o *organization) eraseOrg(c *cluster) error {
	o.recordEvent("erase")
	o.model = nil
	if _, err := callUntilAnswered(c.ctx, func() (*client.WriteResult, error) { return c.api.EraseOrg(c.ctx, o.name) }); err != nil {
		return err
	}
	return c.compareOrg(o.name, nil)
}

// reconcileWithSource repairs the registers that had a mistake, and sends every correct line again. Users
// must then read exactly what the source has, whatever the model's rules for refusals are.
func (o *organization) reconcileWithSource(c *cluster) error {
	for _, name := range listRegisterNames() {
		if o.source.hasMistake(name) {
			if err := o.beginRepair(c, name, o.model[name].getHighestValue()); err != nil {
				return err
			}
		}
		if err := waitUntil(c.ctx, "the repair is complete", func() (bool, error) {
			if !o.model[name].isRepairing {
				return true, nil
			}
			return false, o.completeRepair(c, o.findCompletion(name))
		}); err != nil {
			return err
		}
	}
	lines := slices.Clone(o.source.correctLines)
	o.random.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	o.setEpochs(lines)
	if err := waitUntil(c.ctx, "no correct line gets 429", func() (bool, error) {
		items, err := o.sendLines(c, c.healthyRouter, lines)
		return !slices.ContainsFunc(items, func(item client.BulkItem) bool { return item.Code == client.CodeOverloaded }), err
	}); err != nil {
		return err
	}
	o.recordEvent("reconcile")
	return c.compareReads(o.name, o.source.state)
}
