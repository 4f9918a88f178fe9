package resp

import (
	"maps"
	"slices"
	"strconv"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/prefixset"
)

// keyState is a key's state before or during a transaction. value is complete only if a step needs it.
type keyState struct {
	exists bool
	size   int
	value  []byte
	// position is that of the last prefix deletion before the state was set.
	position int
}

// evaluation runs steps on a model of the keys that they depend on. It produces their
// operations and their replies. Only the replies depend on result, so an evaluation before
// the commit finds the operations, and a second one after it gives the replies.
type evaluation struct {
	states map[string]keyState
	// deletedPrefixes overrides the states with a lower position. position counts its deletions.
	deletedPrefixes prefixset.Set
	position        int
	// result is the commit's. Before the commit, it has only the token of the states.
	result client.CommitResult
	// reply is nil if the evaluation only has to find the operations.
	reply *reply

	// neededValueKeys has the keys whose values are in a reply.
	neededValueKeys map[string]bool

	// operations is left empty if there is a reply.
	operations []client.Operation
	// valueBytes is the total size of the values in the replies.
	valueBytes int
}

// evaluateSteps leaves states unchanged.
func evaluateSteps(steps []*step, states map[string]keyState, result client.CommitResult, output *reply) *evaluation {
	e := &evaluation{states: maps.Clone(states), result: result, reply: output, neededValueKeys: map[string]bool{}}
	operationCount := 0
	for _, s := range steps {
		if s.isWrite() && output == nil {
			operationCount += len(s.keys)
		}
		for index := 0; s.needsValues() && index < len(s.keys); index++ {
			e.neededValueKeys[s.keys[index]] = true
		}
	}
	e.operations = make([]client.Operation, 0, operationCount)
	for _, s := range steps {
		if s.isWrite() {
			e.applyWrite(s)
		} else {
			e.applyRead(s)
		}
	}
	return e
}

// addOperation returns the operation's result, which is zero before the commit.
func (e *evaluation) addOperation(operation client.Operation) (result client.OperationResult) {
	if e.reply == nil {
		e.operations = append(e.operations, operation)
	} else if len(e.result.Results) > 0 {
		result, e.result.Results = e.result.Results[0], e.result.Results[1:]
	}
	return result
}

// addMeasuredOperation returns the size of the key's value before operation, or kv.AbsentSize.
func (e *evaluation) addMeasuredOperation(operation client.Operation) int64 {
	operation.ReportsSize = true
	return int64(e.addOperation(operation).PreviousSize)
}

// encode appends to the reply, if there is one.
func (e *evaluation) encode(appendTo func(*reply)) {
	if e.reply != nil {
		appendTo(e.reply)
	}
}

func (e *evaluation) encodeInteger(number int64) {
	e.encode(func(r *reply) { r.appendInteger(number) })
}

func (e *evaluation) encodeValue(state keyState) {
	e.valueBytes += state.size
	e.encode(func(r *reply) { r.appendSharedValue(state.value, state.exists) })
}

func (e *evaluation) getState(key string) keyState {
	if state := e.states[key]; state.position >= e.deletedPrefixes.FindPosition(key) {
		return state
	}
	return keyState{}
}

// setState ignores a key that no step depends on.
func (e *evaluation) setState(key string, state keyState) {
	if _, isNeeded := e.states[key]; isNeeded {
		state.position = e.position
		e.states[key] = state
	}
}

func (e *evaluation) applyRead(s *step) {
	switch s.kind {
	case stepToken:
		e.encode(func(r *reply) { r.appendString(e.result.Token.String()) })
	case stepPing:
		if len(s.values) == 0 {
			e.encode(func(r *reply) { r.appendStatus("PONG") })
		} else {
			e.encodeValue(keyState{exists: true, size: len(s.values[0]), value: s.values[0]})
		}
	case stepUnwatch:
		e.encode(func(r *reply) { r.appendStatus("OK") })
	case stepGet:
		e.encodeValue(e.getState(s.keys[0]))
	case stepGetMany:
		e.encode(func(r *reply) { r.appendArrayHeader(len(s.keys)) })
		for _, key := range s.keys {
			e.encodeValue(e.getState(key))
		}
	case stepLength:
		e.encodeInteger(int64(e.getState(s.keys[0]).size))
	default:
		var count int64
		for _, key := range s.keys {
			if e.getState(key).exists {
				count++
			}
		}
		e.encodeInteger(count)
	}
}

func (e *evaluation) applyWrite(s *step) {
	key := s.keys[0]
	switch s.kind {
	case stepDelete:
		var count int64
		for _, key := range s.keys {
			if e.addMeasuredOperation(client.DeleteOperation(key)) != kv.AbsentSize {
				count++
			}
			e.setState(key, keyState{})
		}
		e.encodeInteger(count)
	case stepDeletePrefix:
		e.position++
		e.deletedPrefixes.Add(key, e.position)
		e.addOperation(client.DeletePrefixOperation(key))
		e.encode(func(r *reply) { r.appendStatus("OK") })
	case stepAdd:
		sum := e.addOperation(client.AddOperation(key, s.delta)).Sum
		value := strconv.AppendInt(nil, sum, 10)
		e.setState(key, keyState{exists: true, size: len(value), value: value})
		e.encodeInteger(sum)
	case stepAppend:
		previousSize := e.addMeasuredOperation(client.AppendOperation(key, s.values[0]))
		state := e.getState(key)
		state.exists, state.size = true, state.size+len(s.values[0])
		if e.reply != nil && e.neededValueKeys[key] {
			state.value = append(state.value, s.values[0]...)
		}
		e.setState(key, state)
		e.encodeInteger(max(previousSize, 0) + int64(len(s.values[0])))
	default:
		e.applySet(s)
	}
}

func (e *evaluation) applySet(s *step) {
	old := e.getState(s.keys[0])
	isApplied := s.condition == setAlways || old.exists == (s.condition == setIfPresent)
	for index := 0; (isApplied || !s.isDecidedByRead) && index < len(s.keys); index++ {
		// old is known only if a reply depends on it. Before the commit, isApplied only sizes such replies.
		if result := e.addOperation(s.buildPut(index)); result.Kind == kv.ResultIsApplied {
			isApplied = result.IsApplied
		}
		if isApplied {
			e.setState(s.keys[index], keyState{exists: true, size: len(s.values[index]), value: slices.Clip(s.values[index])})
		}
	}
	switch {
	case s.returnsOldValue:
		e.encodeValue(old)
	case s.kind == stepSetIfAbsent && isApplied:
		e.encodeInteger(1)
	case s.kind == stepSetIfAbsent:
		e.encodeInteger(0)
	case isApplied:
		e.encode(func(r *reply) { r.appendStatus("OK") })
	default:
		e.encode(func(r *reply) { r.appendNull('$') })
	}
}
