package simulation

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"strings"

	"github.com/genswitch/genswitch/client"
)

func checkEqual(subject string, actual, expected any) error {
	if !reflect.DeepEqual(actual, expected) {
		return fmt.Errorf("%s is %+v, expected %+v", subject, actual, expected)
	}
	return nil
}

func (c *cluster) compareOrg(org string, model orgModel) error {
	if model == nil {
		return c.compareErasedOrg(org)
	}
	var errs []error
	for _, name := range listRegisterNames() {
		errs = append(errs, c.compareRegister(org, model, name))
	}
	return errors.Join(append(errs, c.compareReads(org, model))...)
}

func (c *cluster) compareErasedOrg(org string) error {
	for _, id := range documentIDs {
		_, err := callUntilAnswered(c.ctx, func() (*client.WriteResult, error) { return c.api.DeleteDocument(c.ctx, org, id, 1) })
		if !client.HasCode(err, client.CodeOrgErased) {
			return errors.Join(fmt.Errorf("a delete of %s did not get org_erased", id), err)
		}
	}
	return c.compareReads(org, newOrgModel())
}

func (c *cluster) compareRegister(org string, registers orgModel, name client.Register) error {
	actual, err := callUntilAnswered(c.ctx, func() (*client.RegisterState, error) { return c.api.GetRegister(c.ctx, org, name) })
	if err != nil {
		return err
	}
	model := registers[name]
	expected := client.RegisterState{
		Register: name, Version: model.getAttributes().version, Epoch: model.epoch, Closed: model.isClosed(),
		FencedVersions: model.listFences(), MinFencedVersions: model.minFencedVersions,
		Awaiting:       model.isAwaiting() && !model.isClosed() && !registers[getACLName(name.ID)].isClosed(),
		AwaitedVersion: model.awaitedText, AwaitedAttributesVersion: model.awaitedAttributes,
	}
	if model.isRepairing {
		expected.RepairToken = model.token
	}
	// A version that has been reached may still be reported.
	for _, state := range []*client.RegisterState{actual, &expected} {
		state.AwaitedVersion, state.AwaitedAttributesVersion = max(state.AwaitedVersion, model.version), max(state.AwaitedAttributesVersion, state.Version)
	}
	return checkEqual("the register", *actual, expected)
}

func (c *cluster) compareReads(org string, model orgModel) error {
	var errs []error
	for _, id := range documentIDs {
		for _, user := range append([]string{""}, users...) {
			errs = append(errs, c.compareDocument(org, model, id, user))
		}
	}
	for _, user := range users {
		for _, topic := range topics {
			errs = append(errs, c.compareSearch(org, model, user, topic))
		}
	}
	return errors.Join(errs...)
}

func (c *cluster) compareDocument(org string, model orgModel, id, user string) error {
	document, err := callUntilAnswered(c.ctx, func() (*client.Document, error) {
		if user == "" {
			return c.api.GetDocument(c.ctx, org, id)
		}
		return c.api.GetDocumentAsUser(c.ctx, org, id, user)
	})
	var actual value
	if err == nil {
		actual = getLineValue(client.Operation{Version: document.Version, Title: document.Title, Sections: client.OperationSections{Texts: document.Sections}, Attributes: document.Attributes})
	} else if !client.HasCode(err, client.CodeNotFound) {
		return err
	}
	return checkEqual(fmt.Sprintf("document %s for user %q", id, user), actual, model.readDocument(id, user))
}

// compareSearch repeats the search only if it is stale and lacks hits. A wrong hit always fails.
func (c *cluster) compareSearch(org string, model orgModel, user, word string) error {
	expected, subject := map[string]value{}, fmt.Sprintf("the answer to %q for user %s", word, user)
	for _, id := range documentIDs {
		if document := model.readDocument(id, user); strings.Contains(fmt.Sprint(document.title, document.sections), word) {
			clear(document.sections[:])
			expected[id] = document
		}
	}
	return waitUntil(c.ctx, subject+" is complete", func() (bool, error) {
		answer, err := callUntilAnswered(c.ctx, func() (*client.SearchResponse, error) {
			return c.api.Search(c.ctx, org, client.SearchRequest{Query: word, User: user, Attributes: []string{"status"}})
		})
		if err != nil {
			return false, err
		}
		actual := map[string]value{}
		if answer.Stale {
			actual = maps.Clone(expected)
		}
		for _, hit := range answer.Hits {
			actual[hit.ID] = getLineValue(client.Operation{Version: hit.Version, Title: hit.Title, Attributes: hit.Attributes})
		}
		return len(answer.Hits) == len(expected), checkEqual(subject, actual, expected)
	})
}
