package memory

import (
	"errors"
	"io/fs"
	"os"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
)

// systemDivisor sets the part of the machine's memory that is left to the kernel, the broker and other programs.
const systemDivisor = 16

// machineMemory describes the memory of the whole machine. A field is zero if it is unknown.
type machineMemory struct {
	// hugetlbBytes is the part of ramBytes that is reserved for explicit huge pages, which a member does not use.
	ramBytes, hugetlbBytes uint64
	// commitLimitBytes bounds all private writable mappings, whatever their flags, if vm.overcommit_memory is 2.
	commitLimitBytes uint64
}

// readMachineMemory returns what it could read, even with an error.
func readMachineMemory() (machine machineMemory, err error) {
	if machine.ramBytes, err = memlimit.FromSystem(); err != nil {
		return machineMemory{}, err
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return machine, err
	}
	info, err := proc.Meminfo()
	if info.HugetlbBytes != nil {
		machine.hugetlbBytes = *info.HugetlbBytes
	}
	mode, modeErr := os.ReadFile("/proc/sys/vm/overcommit_memory")
	if strings.TrimSpace(string(mode)) == "2" && info.CommitLimitBytes != nil {
		machine.commitLimitBytes = *info.CommitLimitBytes
	}
	// A sandbox may hide both files.
	if err = errors.Join(err, modeErr); errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		err = nil
	}
	return machine, err
}

// listLimits takes the status of a process whose Go runtime and slabs have mapped knownBytes.
func (m machineMemory) listLimits(status *procfs.ProcStatus, knownBytes uint64) (limits []limit) {
	if usableBytes := m.ramBytes - min(m.hugetlbBytes, m.ramBytes); usableBytes > 0 {
		limits = append(limits, limit{cause: "RAM", totalBytes: usableBytes - usableBytes/systemDivisor, usedBytes: status.RssAnon, isShared: true})
	}
	if m.commitLimitBytes > 0 {
		limits = append(limits, limit{
			cause: "CommitLimit", totalBytes: m.commitLimitBytes - m.commitLimitBytes/systemDivisor,
			usedBytes: status.VmData, reservedBytes: status.VmData - min(knownBytes, status.VmData), isShared: true, isRlimit: true,
		})
	}
	return limits
}
