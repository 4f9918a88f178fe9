package costs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strconv"

	"github.com/redis/go-redis/v9"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
)

// driver runs operations through one interface of the store. A method returns
// errors.ErrUnsupported if the interface has no such operation.
type driver interface {
	commit(ctx context.Context, txn client.Txn) error
	// readKeys returns the total size of the values at token, or in exactly that snapshot if isExact.
	readKeys(ctx context.Context, keys []string, token client.Token, isExact bool) (byteCount int, err error)
	listKeys(ctx context.Context, prefix string, isOneLevel bool) (keyCount int, err error)
	// watchPrefix returns the size of the first batch after token.
	watchPrefix(ctx context.Context, prefix string, token client.Token) (keyCount int, err error)
	// followValue returns the size of the value's first part.
	followValue(ctx context.Context, key string) (byteCount int, err error)
	waitForKey(ctx context.Context, key string) error
	enterBarrier(ctx context.Context, name string, rank, size int) error
	revokeLease(ctx context.Context, lease client.Token) error
}

type goDriver struct{ client *client.Client }

func (d goDriver) commit(ctx context.Context, txn client.Txn) error {
	_, err := d.client.NewSession().Commit(ctx, txn)
	return err
}

func (d goDriver) readKeys(ctx context.Context, keys []string, token client.Token, isExact bool) (byteCount int, err error) {
	var entries []client.Entry
	if session := d.client.NewSession(); isExact {
		var snapshot *client.Snapshot
		if snapshot, err = session.SnapshotAt(ctx, token); err != nil {
			return 0, err
		}
		defer snapshot.Close()
		entries, err = snapshot.GetMany(ctx, keys)
	} else {
		entries, err = session.GetMany(ctx, keys, client.AtLeast(token))
	}
	for _, entry := range entries {
		byteCount += len(entry.Value)
	}
	return byteCount, err
}

func (d goDriver) listKeys(ctx context.Context, prefix string, isOneLevel bool) (keyCount int, err error) {
	options := []client.ReadOption{client.KeysOnly()}
	if isOneLevel {
		options = append(options, client.OneLevel())
	}
	for _, err = range d.client.NewSession().List(ctx, prefix, options...) {
		keyCount++
	}
	return keyCount, err
}

func (d goDriver) watchPrefix(ctx context.Context, prefix string, token client.Token) (keyCount int, err error) {
	d.client.NewSession().WatchAfter(ctx, client.WatchPrefix(prefix), token)(func(batch client.WatchBatch, batchErr error) bool {
		keyCount, err = len(batch.Entries), batchErr
		return false
	})
	return keyCount, err
}

func (d goDriver) followValue(ctx context.Context, key string) (byteCount int, err error) {
	d.client.NewSession().Follow(ctx, key, 0)(func(entry client.Entry, entryErr error) bool {
		byteCount, err = len(entry.Value), entryErr
		return false
	})
	return byteCount, err
}

func (d goDriver) waitForKey(ctx context.Context, key string) error {
	_, err := d.client.NewSession().WaitForKey(ctx, key)
	return err
}

func (d goDriver) enterBarrier(ctx context.Context, name string, rank, size int) error {
	_, err := d.client.NewSession().Barrier(ctx, name, rank, size)
	return err
}

func (d goDriver) revokeLease(ctx context.Context, lease client.Token) error {
	session := d.client.NewSession()
	if err := session.Observe(lease); err != nil {
		return err
	}
	_, err := session.RevokeLease(ctx, client.LeaseID(lease.Version))
	return err
}

// maxProcessCount bounds the processes or connections that one case starts.
const maxProcessCount = 100

// commandDriver starts one process for each operation.
type commandDriver struct{ binary, endpoint string }

func (d commandDriver) runCommand(ctx context.Context, input []byte, arguments ...string) ([]byte, error) {
	var errorOutput bytes.Buffer
	command := exec.CommandContext(ctx, d.binary, append(arguments, "--endpoint", d.endpoint, "--timeout", operationTimeout.String())...)
	command.Stdin, command.Stderr = bytes.NewReader(input), &errorOutput
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("rootcast %s: %w: %s", arguments[0], err, errorOutput.Bytes())
	}
	return output, nil
}

func (d commandDriver) commit(ctx context.Context, txn client.Txn) error {
	var script []byte
	for _, condition := range txn.Conditions {
		script = fmt.Appendf(script, "if-value %s \"%s\"\n", condition.Key, condition.Value)
	}
	for _, operation := range txn.Operations {
		switch {
		case operation.HasLifetime():
			return errors.ErrUnsupported
		case operation.Kind == kv.OperationPut:
			script = fmt.Appendf(script, "put %s \"%s\"\n", operation.Key, operation.Value)
		case operation.Kind == kv.OperationAppend:
			script = fmt.Appendf(script, "append %s \"%s\"\n", operation.Key, operation.Value)
		case operation.Kind == kv.OperationAdd:
			script = fmt.Appendf(script, "add %s %d\n", operation.Key, operation.Delta)
		case operation.Kind == kv.OperationDelete:
			script = fmt.Appendf(script, "delete %s\n", operation.Key)
		default:
			script = fmt.Appendf(script, "delete-prefix %s\n", operation.Key)
		}
	}
	_, err := d.runCommand(ctx, script, "txn")
	return err
}

func (d commandDriver) readKeys(ctx context.Context, keys []string, token client.Token, isExact bool) (int, error) {
	const maxArgumentBytes = 1 << 20
	if len(keys)*len(keys[0]) > maxArgumentBytes {
		return 0, errors.ErrUnsupported
	}
	flag := "--token"
	if isExact {
		flag = "--at"
	}
	output, err := d.runCommand(ctx, nil, append([]string{"get", flag, token.String()}, keys...)...)
	return len(output) - len(keys), err
}

func (d commandDriver) countLines(ctx context.Context, arguments ...string) (int, error) {
	output, err := d.runCommand(ctx, nil, arguments...)
	return bytes.Count(output, []byte("\n")), err
}

func (d commandDriver) listKeys(ctx context.Context, prefix string, isOneLevel bool) (int, error) {
	return d.countLines(ctx, "list", prefix, "--one-level="+strconv.FormatBool(isOneLevel))
}

func (d commandDriver) watchPrefix(ctx context.Context, prefix string, token client.Token) (int, error) {
	return d.countLines(ctx, "watch", "--prefix", prefix, "--after", token.String(), "--count", "1")
}

// followValue uses --offset, since --follow ends only when the key is deleted.
func (d commandDriver) followValue(ctx context.Context, key string) (int, error) {
	output, err := d.runCommand(ctx, nil, "get", key, "--offset", "0")
	return len(output), err
}

func (d commandDriver) waitForKey(ctx context.Context, key string) error {
	_, err := d.runCommand(ctx, nil, "get", key, "--wait")
	return err
}

func (d commandDriver) enterBarrier(ctx context.Context, name string, rank, size int) error {
	_, err := d.runCommand(ctx, nil, "barrier", name, "--rank", strconv.Itoa(rank), "--size", strconv.Itoa(size))
	return err
}

func (d commandDriver) revokeLease(ctx context.Context, lease client.Token) error {
	_, err := d.runCommand(ctx, nil, "lease", "revoke", lease.String())
	return err
}

type redisDriver struct{ client *redis.Client }

func (d redisDriver) commit(ctx context.Context, txn client.Txn) error {
	pipeline, readKeys := d.client.TxPipeline(), map[string]bool{}
	for _, operation := range txn.Operations {
		switch operation.Kind {
		case kv.OperationPut:
			pipeline.Set(ctx, operation.Key, operation.Value, operation.TTL)
		case kv.OperationAppend:
			readKeys[operation.Key] = true
			pipeline.Append(ctx, operation.Key, string(operation.Value))
		case kv.OperationAdd:
			pipeline.IncrBy(ctx, operation.Key, operation.Delta)
		case kv.OperationDelete:
			readKeys[operation.Key] = true
			pipeline.Del(ctx, operation.Key)
		default:
			pipeline.Do(ctx, "ROOTCAST.DELPREFIX", operation.Key, "FORCE")
		}
	}
	// The gateway adds a condition for each key that it reads.
	if len(txn.Conditions) > 0 || len(readKeys) > client.MaxReadKeys || len(readKeys)+len(txn.Operations) > client.MaxCommitOperations {
		return errors.ErrUnsupported
	}
	_, err := pipeline.Exec(ctx)
	return err
}

func (d redisDriver) readKeys(ctx context.Context, keys []string, token client.Token, isExact bool) (byteCount int, err error) {
	arguments := []any{"ROOTCAST.READ", "ATLEAST", token.String()}
	if isExact {
		arguments[1] = "AT"
	}
	for _, key := range keys {
		arguments = append(arguments, key)
	}
	reply, err := d.client.Do(ctx, arguments...).Slice()
	if err != nil {
		return 0, err
	}
	values, _ := reply[1].([]any)
	for _, value := range values {
		text, _ := value.(string)
		byteCount += len(text)
	}
	return byteCount, nil
}

func (d redisDriver) listKeys(ctx context.Context, prefix string, isOneLevel bool) (keyCount int, err error) {
	if isOneLevel {
		return 0, errors.ErrUnsupported
	}
	if err := d.client.Do(ctx, "ROOTCAST.SYNC").Err(); err != nil {
		return 0, err
	}
	keys := d.client.Scan(ctx, 0, prefix+"*", 1000).Iterator()
	for range keys.Vals(ctx) {
		keyCount++
	}
	return keyCount, keys.Err()
}

func (redisDriver) watchPrefix(context.Context, string, client.Token) (int, error) {
	return 0, errors.ErrUnsupported
}

func (redisDriver) followValue(context.Context, string) (int, error) { return 0, errors.ErrUnsupported }

func (redisDriver) revokeLease(context.Context, client.Token) error { return errors.ErrUnsupported }

func (d redisDriver) waitForKey(ctx context.Context, key string) error {
	return d.client.Do(ctx, "ROOTCAST.WAITKEY", key, operationTimeout.Milliseconds()).Err()
}

func (d redisDriver) enterBarrier(ctx context.Context, name string, rank, size int) error {
	return d.client.Do(ctx, "ROOTCAST.BARRIER", name, rank, size, operationTimeout.Milliseconds()).Err()
}
