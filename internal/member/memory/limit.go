package memory

import (
	"cmp"
	"errors"
	"fmt"
	"runtime/metrics"
	"slices"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/platform/slab"
)

// limit is one bound on the memory of the process.
type limit struct {
	cause      string
	totalBytes uint64
	// usedBytes is what the process has of totalBytes.
	usedBytes uint64
	// reservedBytes is the address space that counts against an rlimit, and is neither the Go runtime's nor a slab.
	reservedBytes uint64
	// isShared means that other members of the machine may count against the limit too.
	isShared bool
	// isAdvisory means that the kernel does not enforce totalBytes.
	isAdvisory bool
	// isRlimit means that memory counts from its mapping on, even after it is released.
	isRlimit bool
}

func (l limit) getAvailableBytes() uint64 { return l.totalBytes - min(l.reservedBytes, l.totalBytes) }

// readLimits returns the limits that the kernel enforces. With an error, it returns those that it could read.
func readLimits() ([]limit, error) {
	status, statusErr := readProcessStatus()
	knownBytes := readRuntimeMetric("/memory/classes/total:bytes") + slab.ReadUsage().MappedBytes
	machine, machineErr := readMachineMemory()
	limits := machine.listLimits(&status, knownBytes)
	cgroupBytes, cgroupErr := memlimit.FromCgroup()
	if cgroupErr == nil {
		limits = append(limits, limit{cause: "cgroup", totalBytes: cgroupBytes, usedBytes: status.RssAnon, isShared: true})
	} else if errors.Is(cgroupErr, memlimit.ErrNoLimit) || errors.Is(cgroupErr, memlimit.ErrNoCgroup) {
		cgroupErr = nil
	}
	addRlimit := func(resource int, cause string, usedBytes uint64) {
		var rlimit unix.Rlimit
		if unix.Getrlimit(resource, &rlimit) == nil && rlimit.Cur != unix.RLIM_INFINITY {
			limits = append(limits, limit{
				cause: cause, totalBytes: rlimit.Cur, usedBytes: usedBytes, reservedBytes: usedBytes - min(knownBytes, usedBytes), isRlimit: true,
			})
		}
	}
	addRlimit(unix.RLIMIT_DATA, "RLIMIT_DATA", status.VmData)
	addRlimit(unix.RLIMIT_AS, "RLIMIT_AS", status.VmSize)
	return limits, errors.Join(statusErr, machineErr, cgroupErr)
}

func readRuntimeMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func readProcessStatus() (procfs.ProcStatus, error) {
	process, err := procfs.Self()
	if err != nil {
		return procfs.ProcStatus{}, err
	}
	return process.NewStatus()
}

// selectLimit returns the smallest of limits, which is not empty, and of options.LimitBytes.
// Without the latter, the members of a machine get equal parts of a shared limit.
func selectLimit(limits []limit, options Options) limit {
	limits = slices.Clone(limits)
	if options.LimitBytes != 0 {
		limits = append(limits, limit{cause: "--memory-limit", totalBytes: options.LimitBytes, isAdvisory: true})
	} else if count := options.LocalMemberCount; count > 1 {
		for index := range limits {
			if shared := &limits[index]; shared.isShared {
				shared.cause, shared.totalBytes = fmt.Sprintf("%s shared by %d members", shared.cause, count), shared.totalBytes/uint64(count)
				shared.isAdvisory = true
			}
		}
	}
	return slices.MinFunc(limits, func(a, b limit) int { return cmp.Compare(a.getAvailableBytes(), b.getAvailableBytes()) })
}
