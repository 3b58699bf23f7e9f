package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"strconv"

	"github.com/genswitch/genswitch/client"
)

// listRegisters returns the registers of an outbox key. An ACL precedes its content.
func listRegisters(key []string) ([]client.Register, error) {
	switch {
	case len(key) == 4 && key[0] == "member":
		return []client.Register{{Kind: client.RegisterMembership, Group: key[2], Principal: "user:" + key[3]}}, nil
	case len(key) == 3 && key[0] == "ticket":
		if number, err := strconv.ParseInt(key[2], 10, 64); err == nil && fmt.Sprint(number) == key[2] {
			id := key[0] + "-" + key[2]
			return []client.Register{{Kind: client.RegisterACL, ID: id}, {Kind: client.RegisterContent, ID: id}}, nil
		}
	}
	return nil, fmt.Errorf("the key is %q, expected ticket ORG NUMBER or member ORG TEAM AGENT", key)
}

// repairKey gives each stuck register of key the database's value. It reads that value after the repairs have begun:
// a change in between would otherwise be acknowledged as superseded, and then be undone. It also completes an interrupted repair.
func repairKey(ctx context.Context, database outbox, search *client.Client, key []string) error {
	registers, err := listRegisters(key)
	if err != nil {
		return err
	}
	var closed []*client.RegisterState
	for _, register := range registers {
		state, err := beginRepairIfStuck(ctx, database, search, key, register)
		if err != nil {
			return fmt.Errorf("begin the repair of the %s: %w", register.Kind, err)
		} else if state.RepairToken != "" {
			closed = append(closed, state)
		}
	}
	if len(closed) == 0 {
		log.Printf("no register of %q is stuck", key)
		return nil
	}
	current, err := database.readCurrentChange(ctx, key)
	for ; err == nil && current.line == nil; current, err = database.readCurrentChange(ctx, key) {
		log.Print("waiting until a feeder has sent the earlier revocations of the team")
		sleepUnlessCanceled(ctx, retryDelay)
	}
	for i := 0; i < len(closed) && err == nil; i++ {
		err = completeRepair(ctx, search, closed[i], current)
	}
	if err != nil {
		return fmt.Errorf("%w; %q gives nobody access until you repeat the repair", err, key)
	}
	return nil
}

// beginRepairIfStuck returns a state with a RepairToken if the register is closed, or has a version that the database has not issued.
func beginRepairIfStuck(ctx context.Context, database outbox, search *client.Client, key []string, register client.Register) (*client.RegisterState, error) {
	state, err := search.GetRegister(ctx, key[1], register)
	if err != nil {
		return nil, err
	}
	// The database is read second, so it has issued every correct version in state.
	var issuedVersion int64
	if err := database.QueryRow(ctx, "SELECT coalesce((SELECT version FROM search_versions WHERE key = $1), 1)", key).Scan(&issuedVersion); err != nil {
		return nil, err
	}
	stuckVersion := state.Version
	if stuckVersion <= issuedVersion && register.Kind == client.RegisterContent {
		stuckVersion = max(state.AwaitedVersion, state.AwaitedAttributesVersion)
	}
	if stuckVersion <= issuedVersion {
		return state, nil
	}
	// The database can reach any lower version, so only this one is fenced.
	return search.BeginRepair(ctx, key[1], client.BeginRepairRequest{Register: register, StuckVersion: stuckVersion, MinStuckVersion: stuckVersion, IfEpoch: state.Epoch})
}

func completeRepair(ctx context.Context, search *client.Client, state *client.RegisterState, current change) (err error) {
	if state.Kind == client.RegisterACL {
		// A deleted document gets an empty ACL.
		_, err = search.CompleteRepair(ctx, state.RepairToken, client.Operation{
			Op: client.OpSetACL, Org: current.Org, ID: current.ID, Version: current.Version,
			Allow: current.ACL.Allow, Sections: client.OperationSections{ACLs: current.ACL.Sections}, AwaitedVersion: current.Version, ExactText: true,
		})
	} else {
		_, err = search.CompleteRepairWithLine(ctx, current.Org, state.RepairToken, current.line)
	}
	if err == nil {
		log.Printf("the %s is repaired to version %d", state.Kind, current.Version)
	}
	return err
}

// readCurrentChange is readChange for an entry of key that is never committed, so that no feeder can claim it.
func (o outbox) readCurrentChange(ctx context.Context, key []string) (current change, err error) {
	transaction, err := o.Begin(ctx)
	if err != nil {
		return change{}, err
	}
	defer func() { err = errors.Join(err, transaction.Rollback(ctx)) }()
	var entryID int64
	if err := transaction.QueryRow(ctx, "INSERT INTO search_outbox (key) VALUES ($1) RETURNING id", key).Scan(&entryID); err != nil {
		return change{}, err
	}
	return scanChange(transaction.QueryRow(ctx, getLineQuery(changesFile, false), entryID), nil)
}
