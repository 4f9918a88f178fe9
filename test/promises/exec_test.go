package promises

import (
	"context"
	"fmt"
	"os/exec"
	"sync"
	"time"

	"holloway.example/rootcast/internal/platform/poll"
)

// rankScript publishes a value through PMI-1, and requires its neighbour's after the barrier.
const rankScript = `set -eu
request() { echo "cmd=$1" >&"$PMI_FD"; read -r -u "$PMI_FD" reply; }
request "init pmi_version=1 pmi_subversion=1"
request get_my_kvsname
name=${reply##*kvsname=}; name=${name%% *}
for round in 1 2 3; do
  request "put kvsname=$name key=$round-$PMI_RANK value=$0-$round-$PMI_RANK"
  request barrier_in
  peer=$(( (PMI_RANK + 2) % PMI_SIZE ))
  request "get kvsname=$name key=$round-$peer"
  [[ "$reply " == *" value=$0-$round-$peer "* ]] || { echo "rank $PMI_RANK got: $reply"; exit 9; }
done
request finalize`

// runJobs launches jobs of two nodes, on random brokers. The faults are shorter than exec's timeouts, so every job must succeed.
func (w *worker) runJobs(load context.Context) {
	// maxJobVersions is above the count of one job's commits, barriers and leases.
	const maxJobVersions = 40
	for poll.Sleep(load, 200*time.Millisecond) {
		job := fmt.Sprint("job", w.lastCommitID.Add(1))
		w.updateLocked(func() { w.maxUnseenVersions += maxJobVersions })
		var launchers sync.WaitGroup
		for nodeIndex := range 2 {
			command := exec.CommandContext(w.Ctx, w.Brokers[0].Argv[0], "exec", "-n=4", "--ranks-per-node=2", "--prefix=exec/"+job+"/",
				fmt.Sprint("--node-index=", nodeIndex), "--endpoint", pickElement(w.random, w.Brokers).Endpoint, "--", "bash", "-c", rankScript, job)
			launchers.Go(func() {
				if output, err := command.CombinedOutput(); err != nil {
					w.T.Errorf("launcher %d of %s: %v: %s", nodeIndex, job, err, output)
				}
			})
		}
		launchers.Wait()
		w.countCall("rootcast exec jobs")
	}
}
