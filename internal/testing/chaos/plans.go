package chaos

import (
	"errors"
	"reflect"
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/base/fault"
)

// clusterPlan holds the fault plan of every process.
type clusterPlan map[process]*fault.Plan

// overlay adds one step's faults to a plan. It is called again whenever another overlay is added or
// removed, so it must not draw random numbers.
type overlay func(clusterPlan)

// overlaySet combines the overlays of concurrent steps.
type overlaySet struct {
	processes []process

	mutex    sync.Mutex
	overlays []*overlay
	inEffect clusterPlan
}

// addOverlay returns once added is in effect in every process that is executing.
func (s *overlaySet) addOverlay(added overlay) (remove func() error, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.overlays = append(s.overlays, &added)
	return func() error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.overlays = slices.DeleteFunc(s.overlays, func(other *overlay) bool { return other == &added })
		return s.publishLocked()
	}, s.publishLocked()
}

func (s *overlaySet) publishLocked() error {
	previous, next := s.inEffect, clusterPlan{}
	for _, p := range s.processes {
		next[p] = &fault.Plan{Links: map[string]fault.Link{}}
	}
	for _, apply := range s.overlays {
		(*apply)(next)
	}
	s.inEffect = next
	return applyConcurrently(s.processes, func(p process) error {
		if reflect.DeepEqual(previous[p], next[p]) {
			return nil
		}
		return p.SetFaults(*next[p])
	})
}

// runWithOverlay calls during while added is in effect.
func (j *injection) runWithOverlay(added overlay, during func() error) error {
	remove, err := j.overlays.addOverlay(added)
	if err == nil {
		err = during()
	}
	j.logger.Info("removing the overlay")
	return errors.Join(err, remove())
}

// impairTraffic adds impairment to all bytes from senders to receivers, whichever side dialed.
func (p clusterPlan) impairTraffic(senders, receivers []process, impairment fault.Direction) {
	combine := func(current fault.Direction) fault.Direction {
		return fault.Direction{Blocked: current.Blocked || impairment.Blocked, Delay: current.Delay + impairment.Delay}
	}
	for _, sender := range senders {
		for _, receiver := range excludeProcesses(receivers, sender) {
			link := p[sender].Links[receiver.Address]
			p[sender].Links[receiver.Address] = fault.Link{Send: combine(link.Send), Receive: link.Receive}
			link = p[receiver].Links[sender.Address]
			p[receiver].Links[sender.Address] = fault.Link{Send: link.Send, Receive: combine(link.Receive)}
		}
	}
}

// blockTraffic returns the overlay that separates two sides in both directions.
func blockTraffic(side, otherSide []process) overlay {
	return func(plan clusterPlan) {
		plan.impairTraffic(side, otherSide, fault.Direction{Blocked: true})
		plan.impairTraffic(otherSide, side, fault.Direction{Blocked: true})
	}
}

// editPlans returns the overlay that calls edit for the plan of each target.
func editPlans(targets []process, edit func(*fault.Plan)) overlay {
	return func(plan clusterPlan) {
		for _, target := range targets {
			edit(plan[target])
		}
	}
}
