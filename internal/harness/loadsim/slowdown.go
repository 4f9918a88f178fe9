package loadsim

import "time"

// Slowdown makes one machine slow, until restore is called. It may run the cluster to measure it first.
type Slowdown func(c *Cluster, n *Node) (restore func())

// Slowdowns holds those of the degraded workload, by name.
var Slowdowns = map[string]Slowdown{
	"delay": func(_ *Cluster, n *Node) func() { return replaceValue(&n.Machine.SendDelay, 20*time.Millisecond) },
	"cpu": func(_ *Cluster, n *Node) func() {
		n.Machine.RunTime = 10 * time.Millisecond
		return replaceValue(&n.Machine.RunPeriod, 40*time.Millisecond)
	},
	"link": LimitLink(0.9),
	"loss": func(_ *Cluster, n *Node) func() { return replaceValue(&n.Machine.LossRate, 0.02) },
	"disk": func(_ *Cluster, n *Node) func() { return replaceValue(&n.SyncTime, 10*syncTime) },
}

// LimitLink runs the cluster for a second, and then limits the link to factor times what it carried.
func LimitLink(factor float64) Slowdown {
	return func(c *Cluster, n *Node) func() {
		previousBytes := n.Machine.SentBytes
		c.Run(time.Second)
		return replaceValue(&n.Machine.BytesPerSecond, factor*float64(n.Machine.SentBytes-previousBytes))
	}
}

// Pause is the Slowdown that stops the process.
func Pause(_ *Cluster, n *Node) func() {
	n.Process.SetPaused(true)
	return func() { n.Process.SetPaused(false) }
}

func replaceValue[T time.Duration | float64](field *T, value T) (restore func()) {
	previous := *field
	*field = value
	return func() { *field = previous }
}
