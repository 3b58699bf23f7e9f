package client

import (
	"context"
	"time"
)

// hedgeResult is the outcome of the second attempt of a hedged request. index is -1 if none was sent.
type hedgeResult struct {
	index   int
	body    rawBody
	latency time.Duration
	err     error
}

// sendHedged runs sendFirst, which sends outgoing to the router at firstIndex. If that is silent for the hedge delay, it
// also sends outgoing to another router. The first answer cancels the other attempt. It returns the index of the router that answered.
func (c *Client) sendHedged(ctx context.Context, firstIndex int, outgoing request, output any, sendFirst func(context.Context, any) error) (int, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first := c.routers[firstIndex]
	delay, results := outgoing.class.GetHedgeDelay(first.load.IsSlow()), make(chan hedgeResult, 1)
	timer := time.AfterFunc(delay, func() {
		hedge := c.sendHedge(ctx, firstIndex, outgoing)
		if results <- hedge; hedge.index >= 0 && hedge.err == nil {
			cancel()
		}
	})
	var body rawBody
	err := sendFirst(ctx, &body)
	if !IsTransient(err) {
		cancel()
	}
	if !timer.Stop() {
		switch hedge := <-results; {
		case hedge.index < 0:
		case err == nil:
			outgoing.class.RecordLostHedge(delay)
		case hedge.err == nil:
			if first.load.RecordFailure(); first.load.IsSlow() {
				first.startProbe()
			}
			if hedge.latency <= delay {
				c.budget.RefundHedge()
			}
			return hedge.index, decodeBody(outgoing, hedge.body, output)
		}
	}
	if err != nil {
		return firstIndex, err
	}
	return firstIndex, decodeBody(outgoing, body, output)
}

func (c *Client) sendHedge(ctx context.Context, firstIndex int, outgoing request) hedgeResult {
	hedge := hedgeResult{index: c.selectRouter(firstIndex)}
	target := c.routers[hedge.index]
	if hedge.index == firstIndex || target.isUnready.Load() || !c.budget.AllowHedge() {
		return hedgeResult{index: -1}
	}
	if first := c.routers[firstIndex]; first.load.AdmitProbe(true) {
		go first.measureRoundTrip()
	}
	startTime := time.Now()
	outgoing.isRepeated = true
	hedge.err = target.sendMeasured(ctx, outgoing, &hedge.body)
	hedge.latency = time.Since(startTime)
	return hedge
}
