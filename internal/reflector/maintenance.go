package reflector

// SetDrained starts or ends planned maintenance. A drained reflector keeps serving, but each switch
// that has another synchronized reflector makes that one its active feed.
func (r *Reflector) SetDrained(isDrained bool) { r.isDrained = isDrained }
