package simulation

import (
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// armDiskCrash kills a member before one of its next disk operations, which may be during a restart.
func (f *faultInjector) armDiskCrash() func() {
	m, isPowerLoss := f.chooseMember(), f.drawChance(2)
	// Most operations are log appends, so half of the faults start to count at a rarer one.
	remainingCount, isCounting := f.random.IntN(12), f.drawChance(2)
	return m.addDiskFault(func(operation errorfs.Op) error {
		if isCounting = isCounting || operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpRename; !isCounting {
			return nil
		}
		remainingCount--
		if remainingCount == -1 {
			f.logger.Info("crashing in a disk operation", "name", m.name, "operation", operation, "is_power_loss", isPowerLoss)
			f.coverage["crash in a disk operation"]++
			m.kill(isPowerLoss)
			f.world.Schedule(f.drawScale(time.Millisecond, 8), m.start)
		}
		return nil
	})
}

func (f *faultInjector) delayDisk() func() {
	return f.network.addSlowdown(direction{from: f.chooseMember().name}, f.drawScale(25*time.Millisecond, 7))
}

func (f *faultInjector) failDisk() func() {
	oneIn := choose(f.random, 1, 5, 25)
	return f.chooseMember().addDiskFault(func(errorfs.Op) error {
		if f.drawChance(oneIn) {
			return syscall.EIO
		}
		return nil
	})
}

func (f *faultInjector) fillDisk() func() {
	return f.chooseMember().addDiskFault(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt || operation.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	})
}

// reserveDamage records the damage and returns true if the fault model allows it:
// one voter with a bad disk, or a minority of the voters with emptied ones.
// While members change, any machine may become a voter, and a minority may be one.
func (f *faultInjector) reserveDamage(victim *memberNode, next damage) bool {
	badCount, worst := 1, next
	for _, m := range f.members {
		if m != victim && m.damage != damageNone && !m.isLearner {
			badCount, worst = badCount+1, max(worst, m.damage)
		}
	}
	isAllowed := victim.isLearner || badCount == 1 || worst == damageEmptied && badCount <= f.settings.VoterCount/2
	if f.operator != nil {
		isAllowed = badCount == 1 && f.operator.minVoterCount > 2
	}
	if !isAllowed || victim.damage == damageLatent {
		return false
	}
	victim.damage = next
	return true
}

// corruptFile damages a file under a process that may be running, and later restarts it.
func (f *faultInjector) corruptFile() func() {
	m := f.chooseMember()
	if !f.reserveDamage(m, damageLatent) {
		return nil
	}
	f.logger.Info("corrupted a file", "name", m.name, "path", m.disk.CorruptFile(dataDirectory))
	return func() {
		m.kill(f.drawChance(2))
		m.damage = damageHidden
		m.start()
	}
}

func (f *faultInjector) wipeDisk() func() {
	m := f.chooseMember()
	if !f.reserveDamage(m, damageEmptied) {
		return nil
	}
	m.kill(f.drawChance(2))
	f.emptyDisk(m)
	return m.start
}

// emptyDisk replaces the disk of a stopped member. Half of the time it then bootstraps it again, as configuration management would.
func (f *faultInjector) emptyDisk(m *memberNode) {
	m.disk.Restore(f.world.NewDisk())
	if f.drawChance(2) {
		f.coverage["second bootstrap"]++
		diskFaults := m.diskFaults
		m.diskFaults = nil
		m.bootstrap()
		m.diskFaults = diskFaults
	}
}

func (f *faultInjector) rollBackDisk() func() {
	m := f.chooseMember()
	if !f.reserveDamage(m, damageHidden) {
		return nil
	}
	m.kill(f.drawChance(2))
	m.disk.Restore(choose(f.random, m.backups...))
	return m.start
}

// switchMajority stops a minority of the voters. It then loses the recent writes of
// another voter and kills the rest, so that the new majority holds no copy of those writes.
func (f *faultInjector) switchMajority() func() {
	voters := make([]*memberNode, f.settings.VoterCount)
	for position, index := range f.random.Perm(len(voters)) {
		voters[position] = f.members[index]
	}
	middle := len(voters) / 2
	victim, backup, installationCount := voters[middle], voters[middle].disk.Clone(), voters[middle].installationCount
	restartMinority := f.killMembers(voters[:middle], false)
	return func() {
		restartMinority()
		if f.isStopped || victim.installationCount != installationCount || !f.reserveDamage(victim, damageHidden) {
			return
		}
		f.logger.Info("switched the majority", "victim", victim.name)
		victim.kill(f.drawChance(3))
		if f.drawChance(3) {
			f.emptyDisk(victim)
		} else {
			victim.disk.Restore(backup)
		}
		victim.start()
		f.world.Schedule(f.world.DrawDuration(0, 2*time.Second), f.killMembers(voters[middle+1:], false))
	}
}
