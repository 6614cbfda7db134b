package kv

// Touch writes one of two keys: Key if Value exceeds its value in byte order, and otherwise MarkerKey.
// So the value never decreases, and the later revision of the two keys always increases. An operation that
// tests or writes MarkerKey must do the same to Key.
//
// Operations that touch the same key can share a batch, in which the highest value wins. A shared touch
// takes effect even if all its operations fail, provided that Key exists and Guard holds.
type Touch struct {
	Key, MarkerKey string
	Value          []byte
	Guard          Guard
}

// Guard is the condition that Span has no key but ExceptKey. Unless that is empty, it must have ExceptRevision.
type Guard struct {
	Span           Span
	ExceptKey      string
	ExceptRevision int64
}

func (g *Guard) visitConditions(visit func(condition)) {
	if g.ExceptKey == "" {
		visit(newEmptyCondition(g.Span))
		return
	}
	visit(newEmptyCondition(Span{Start: g.Span.Start, End: g.ExceptKey}))
	visit(newRevisionCondition(g.ExceptKey, g.ExceptRevision))
	visit(newEmptyCondition(g.Span.After(g.ExceptKey)))
}

// RequireGuard adds the conditions of guard, and makes it the Guard of the touches so far that have its Span.
func (o *Operation) RequireGuard(guard Guard) {
	guard.visitConditions(func(c condition) { o.conditions = appendWithCapacity(o.conditions, commonWidth, c) })
	for index := range o.touches {
		if touch := &o.touches[index]; touch.Guard.Span == guard.Span {
			touch.Guard = guard
		}
	}
}

// Touch adds a touch. The operation's conditions must imply that its Key exists.
func (o *Operation) Touch(touch Touch) { o.touches = append(o.touches, touch) }

// batchTouch combines the touches of one key in a batch.
type batchTouch struct {
	Touch
	// owner is the only operation with this touch, or nil if it is shared.
	owner *Operation
}

// appendTouch appends the touch to the success branch of the current transaction.
func (e *txnEncoder) appendTouch(touch Touch) {
	e.appendRequest(txnSuccess, operationTxn, func() {
		e.appendCondition(newValueCondition(touch.Key, touch.Value))
		e.appendWrite(txnSuccess, write{span: Key(touch.Key), value: touch.Value})
		e.appendWrite(txnFailure, write{span: Key(touch.MarkerKey)})
	})
}

// appendOwnedTouches appends the touches that only owner has.
func (e *txnEncoder) appendOwnedTouches(touches []batchTouch, owner *Operation) {
	for _, touch := range touches {
		if touch.owner == owner {
			e.appendTouch(touch.Touch)
		}
	}
}

func (e *txnEncoder) appendSharedTouches(touches []batchTouch) {
	for _, touch := range touches {
		if touch.owner == nil {
			e.appendRequest(txnSuccess, operationTxn, func() {
				e.appendCondition(newPresenceCondition(touch.Key))
				touch.Guard.visitConditions(e.appendCondition)
				e.appendTouch(touch.Touch)
			})
		}
	}
}
