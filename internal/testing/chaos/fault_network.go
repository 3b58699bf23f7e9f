package chaos

import (
	"time"

	"github.com/genswitch/genswitch/internal/base/fault"
)

// drawSides divides the nodes into two nonempty sides.
func (j *injection) drawSides() (side, otherSide []process) {
	nodes := j.shuffleProcesses(j.cluster.Nodes)
	count := 1 + j.random.IntN(len(nodes)-1)
	return nodes[:count:count], nodes[count:]
}

// partitionNodes puts each router on one side or leaves it connected to both.
func partitionNodes(j *injection) error {
	side, otherSide := j.drawSides()
	for _, router := range j.cluster.Routers {
		switch j.random.IntN(3) {
		case 0:
			side = append(side, router)
		case 1:
			otherSide = append(otherSide, router)
		}
	}
	j.logger.Info("partitioning", "side", getNames(side), "other_side", getNames(otherSide))
	return j.runWithOverlay(blockTraffic(side, otherSide), j.holdFault)
}

func partitionOneWay(j *injection) error {
	senders, receivers := j.drawSides()
	if j.random.IntN(3) == 0 {
		// Writes then take effect without an acknowledgement.
		receivers = append(receivers, j.cluster.Routers...)
	}
	j.logger.Info("blocking one direction", "senders", getNames(senders), "receivers", getNames(receivers))
	return j.runWithOverlay(func(plan clusterPlan) {
		plan.impairTraffic(senders, receivers, fault.Direction{Blocked: true})
	}, j.holdFault)
}

// cutRandomLinks makes connectivity intransitive.
func cutRandomLinks(j *injection) error {
	var cuts []overlay
	for range len(j.cluster.Nodes) - 2 {
		pair := j.shuffleProcesses(j.cluster.Nodes)[:2]
		j.logger.Info("cutting a link", "ends", getNames(pair))
		cuts = append(cuts, blockTraffic(pair[:1], pair[1:]))
	}
	return j.runWithOverlay(func(plan clusterPlan) {
		for _, cut := range cuts {
			cut(plan)
		}
	}, j.holdFault)
}

// cutOffRouter separates a router from some or all nodes. Clients still reach it.
func cutOffRouter(j *injection) error {
	router := drawElement(j.random, j.cluster.Routers)
	nodes := drawElement(j.random, [][]process{j.cluster.Nodes, j.drawNodes()})
	j.logger.Info("cutting off a router", "router", router.Name, "nodes", getNames(nodes))
	return j.runWithOverlay(blockTraffic([]process{router}, nodes), j.holdFault)
}

// delayLinks delays what some nodes receive from other nodes or from every process.
func delayLinks(j *injection) error {
	receivers := j.drawNodes()
	senders := drawElement(j.random, [][]process{j.cluster.Nodes, j.cluster.GetProcesses()})
	delay := drawLogUniform(j.random, 10*time.Millisecond, time.Second)
	j.logger.Info("delaying", "senders", getNames(senders), "receivers", getNames(receivers), "delay", delay)
	return j.runWithOverlay(func(plan clusterPlan) {
		plan.impairTraffic(senders, receivers, fault.Direction{Delay: delay})
	}, j.holdFault)
}
