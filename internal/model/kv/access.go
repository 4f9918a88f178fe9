package kv

import (
	"cmp"
	"iter"
	"math"
)

// UnmappedUser stands for every Unix user that has no ID in the broker's user namespace. It is (uid_t)-1, which no process has.
const UnmappedUser uint32 = math.MaxUint32

// Access is the grants of one user. A check that finds no grant returns an error that matches ErrPermissionDenied.
//
// A check of a key also decides a prefix: every key that starts with it is
// within a grant exactly if the prefix itself is.
type Access struct {
	user   uint32
	grants *ruleTree[Grant] // the subtree of Policy.grantsByUser that has the user's group
}

// HasGrants reports whether the user may read anything.
func (a Access) HasGrants() bool { return a.grants != nil }

// FindGrants yields the user's grants in prefix order.
func (a Access) FindGrants() iter.Seq[Grant] { return a.grants.findWithin(a.user, "") }

// FindEnclosingGrants yields the user's grants that cover key, longest prefix first.
func (a Access) FindEnclosingGrants(key string) iter.Seq[Grant] {
	return findEnclosing(a.grants, a.user, key)
}

// FindGrantsInRange yields in order the user's grants whose prefix is in [start, end). An empty end is above every key.
func (a Access) FindGrantsInRange(start, end string) iter.Seq[Grant] {
	endKey := ruleKey{group: a.user, prefix: end}
	return func(yield func(Grant) bool) {
		a.grants.visitFrom(ruleKey{group: a.user, prefix: start}, func(key ruleKey) bool {
			return key.group == a.user && (end == "" || key.compare(endKey) < 0)
		}, yield)
	}
}

// CheckAnyRead checks a request that names no key.
func (a Access) CheckAnyRead() error {
	if !a.HasGrants() {
		return Errorf(CodePermissionDenied, "user %d has no grant", a.user)
	}
	return nil
}

// CheckAnyWrite checks a write that names no key.
func (a Access) CheckAnyWrite() error {
	for grant := range a.FindGrants() {
		if grant.IsWritable {
			return nil
		}
	}
	return Errorf(CodePermissionDenied, "user %d has no read-write grant", a.user)
}

// CheckRead checks a read of a key or prefix.
func (a Access) CheckRead(key string) error { return checkRead(a, key) }

// CheckReads checks a read of each of keys. It allocates only for an error.
func (a Access) CheckReads(keys ...[]byte) (err error) {
	for index := 0; index < len(keys) && err == nil; index++ {
		err = checkRead(a, keys[index])
	}
	return err
}

func checkRead[Key string | []byte](a Access, key Key) error {
	if findLongestPrefix(a.grants, a.user, key, 0) == nil {
		return Errorf(CodePermissionDenied, "user %d has no grant for %.128q", a.user, key)
	}
	return nil
}

// CheckReadsAt checks a read of keys in the snapshot at version. A user's history starts with
// its grant, so the error for an earlier version matches ErrSnapshotExpired.
func (a Access) CheckReadsAt(version uint64, keys ...[]byte) error {
	if err := cmp.Or(a.CheckReads(keys...), a.CheckAnyRead()); err != nil {
		return err
	}
	if startVersion := a.FindStartVersion(keys...); version < startVersion {
		return Errorf(CodeSnapshotExpired, "version %d precedes the grant of user %d, which starts at version %d", version, a.user, startVersion)
	}
	return nil
}

// FindStartVersion returns the oldest version at which the user may read all of keys, or
// anything if there are none. It is math.MaxUint64 if there is no such version.
func (a Access) FindStartVersion(keys ...[]byte) (startVersion uint64) {
	if len(keys) == 0 {
		startVersion = math.MaxUint64
		for grant := range a.FindGrants() {
			startVersion = min(startVersion, grant.StartVersion)
		}
	}
	for _, key := range keys {
		startVersion = max(startVersion, findKeyStartVersion(a, key))
	}
	return startVersion
}

// FindTxnStartVersion is FindStartVersion for the keys that a valid transaction writes or copies.
func (a Access) FindTxnStartVersion(txn *Txn) (startVersion uint64) {
	if txn.Operations[0].Kind.IsLeaseOperation() {
		return a.FindStartVersion()
	}
	for index := range txn.Operations {
		switch operation := &txn.Operations[index]; {
		case operation.Kind == OperationDeleteRange:
			startVersion = max(startVersion, findKeyStartVersion(a, findRangePrefix(operation.Key, operation.Value)))
		case operation.Kind.IsTransfer():
			startVersion = max(startVersion, findKeyStartVersion(a, operation.Key), findKeyStartVersion(a, operation.Value))
		default:
			startVersion = max(startVersion, findKeyStartVersion(a, operation.Key))
		}
	}
	return startVersion
}

func findKeyStartVersion[Key string | []byte](a Access, key Key) uint64 {
	startVersion := uint64(math.MaxUint64)
	for grant := range findEnclosing(a.grants, a.user, key) {
		startVersion = min(startVersion, grant.StartVersion)
	}
	return startVersion
}

// CheckWrite checks a write of a key, prefix or barrier.
func (a Access) CheckWrite(key string) error {
	if _, isFound := a.FindWritablePrefix(key); !isFound {
		return Errorf(CodePermissionDenied, "user %d has no read-write grant for %.128q", a.user, key)
	}
	return nil
}

// FindWritablePrefix returns the prefix of a read-write grant that covers key.
func (a Access) FindWritablePrefix(key string) (prefix string, isFound bool) {
	for grant := range findEnclosing(a.grants, a.user, key) {
		if grant.IsWritable {
			return grant.Prefix, true
		}
	}
	return "", false
}

// CheckTxn checks the conditions and operations of a transaction, but not who owns its leases.
func (a Access) CheckTxn(txn *Txn) (err error) {
	for index := 0; index < len(txn.Conditions) && err == nil; index++ {
		if condition := &txn.Conditions[index]; condition.Kind == ConditionUnchangedSince || condition.Kind == ConditionPrefixUnchangedSince {
			err = a.CheckReadsAt(condition.Version, []byte(condition.Key))
		} else {
			err = a.CheckRead(condition.Key)
		}
	}
	for index := 0; index < len(txn.Operations) && err == nil; index++ {
		err = a.checkOperation(&txn.Operations[index])
	}
	return err
}

func (a Access) checkOperation(operation *Operation) error {
	switch kind := operation.Kind; {
	case kind.IsLeaseOperation():
		return a.CheckAnyWrite()
	case kind == OperationDeleteRange:
		return a.CheckWrite(findRangePrefix(operation.Key, operation.Value))
	case kind.IsMove():
		return cmp.Or(a.CheckWrite(operation.Key), a.CheckWrite(string(operation.Value)))
	case kind.IsTransfer():
		return cmp.Or(a.CheckRead(operation.Key), a.CheckWrite(string(operation.Value)))
	}
	return a.CheckWrite(operation.Key)
}
