package control

import (
	"context"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// minSurveyInterval, after scaleInterval, separates the starts of surveys. It bounds the calls that polling clients cause.
const minSurveyInterval = 10 * time.Millisecond

// sharedSurvey has its result once done is closed.
type sharedSurvey struct {
	result *survey
	done   chan struct{}
}

// surveyNodes returns a survey that started after the call, which other callers may share. It takes about a second at most.
// If ctx ends first, no node has answered.
func (c *controller) surveyNodes(ctx context.Context) *survey {
	c.mutex.Lock()
	if c.nextSurvey == nil {
		c.nextSurvey = &sharedSurvey{done: make(chan struct{})}
		go c.runSurvey(c.nextSurvey, c.lastSurveyTime)
	}
	shared := c.nextSurvey
	c.mutex.Unlock()
	select {
	case <-shared.done:
		return shared.result
	case <-ctx.Done():
		return &survey{clustermap.NewSurvey(nil), c.Watcher.GetMap()}
	}
}

// runSurvey does not wait for the end of the previous survey, which a silent node delays.
func (c *controller) runSurvey(shared *sharedSurvey, previousTime time.Time) {
	defer close(shared.done)
	ctxtime.TrySleep(c.termContext, time.Until(previousTime.Add(scaleInterval(minSurveyInterval, c.Watcher.GetMap()))))
	c.mutex.Lock()
	c.nextSurvey, c.lastSurveyTime = nil, time.Now()
	c.mutex.Unlock()
	m := c.Watcher.GetMap()
	shared.result = &survey{m.SurveyNodes(c.termContext, c.Pool), m}
}
