package pmi

import (
	"fmt"
	"slices"
	"strings"
	"sync"
)

// asyncModexVariable makes Open MPI read other ranks' data without waiting for a fence. It accepts both names.
const asyncModexVariable, longAsyncModexVariable = "OMPI_MCA_pmix_base_async_modex", "OMPI_MCA_opal_pmix_base_async_modex"

// modexHistory records how the node's programs got the data of other nodes. OpenPMIx keeps that data for the whole job, and only
// a fence that collects data replaces it. So a later program with direct modex would get the addresses of an earlier one.
type modexHistory struct {
	mutex sync.Mutex
	// program is the number of the node's latest program, from 1.
	program int
	// hasCollected and hasFetched describe that program, and hasStaleData tells whether an earlier one has collected data.
	hasCollected, hasFetched, hasStaleData bool
}

// recordProgramStart returns an error if the previous program used direct modex.
func (h *modexHistory) recordProgramStart(program int) (err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.hasFetched && !h.hasCollected {
		err = fmt.Errorf("program %d cannot run after one that used direct modex across nodes: use one \"rootcast exec\" for each", program)
	}
	h.program, h.hasStaleData, h.hasCollected, h.hasFetched = program, h.hasStaleData || h.hasCollected, false, false
	return err
}

func (h *modexHistory) recordFetch() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.hasFetched = true
}

// recordFence returns the number of the fence's program.
func (h *modexHistory) recordFence(collectsData bool) (program int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.hasCollected = h.hasCollected || collectsData
	return h.program
}

// checkCollection returns an error if program is the latest, and has not replaced an earlier one's data.
func (h *modexHistory) checkCollection(program int) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if program == h.program && h.hasStaleData && !h.hasCollected {
		return fmt.Errorf("program %d uses direct modex across nodes, and would get an earlier program's addresses: use one \"rootcast exec\" for each", program)
	}
	return nil
}

// checkAsyncModex returns an error if the latest client, which starts program, could read stale data before its fence replaces it.
// No request shows that, because the fence does collect data.
func (s *pmixServer) checkAsyncModex(program int) error {
	if err := s.modex.checkCollection(program); err != nil {
		for _, process := range s.processes.FindSocketHolders(s.sockets[max(len(s.sockets)-1, 0):]...) {
			if environment, _ := process.Environ(); slices.ContainsFunc(environment, enablesAsyncModex) {
				return err
			}
		}
	}
	return nil
}

func enablesAsyncModex(variable string) bool {
	name, value, _ := strings.Cut(variable, "=")
	return (name == asyncModexVariable || name == longAsyncModexVariable) && !slices.Contains([]string{"", "0", "f", "false", "n", "no", "disabled"}, strings.ToLower(value))
}
