package explore

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

func (v version) String() string {
	switch {
	case v == 0:
		return "no record"
	case v.isLive():
		return fmt.Sprintf("stay %d", v/2)
	}
	return fmt.Sprintf("deletion %d", v/2)
}

// stepFormats has the operands node, peer and detail.
var stepFormats = [...]string{
	stepAnnounce: "%[1]v advertises %[3]v", stepDeliver: "%[2]v -> %[1]v: %[3]v", stepClose: "%[1]v closes its session with %[2]v",
	stepSuspend: "%[1]v suspends its session with %[2]v", stepResume: "%[1]v asks %[2]v to resume", stepConnect: "%[1]v and %[2]v connect",
	stepRestart: "RESTART of %[1]v", stepHeal: "HEAL between %[1]v and %[2]v", stepRelease: "END OF DELAY from %[2]v to %[1]v",
	stepUnpause: "END OF PAUSE from %[1]v to %[2]v", stepDelay: "DELAY from %[2]v to %[1]v, after [%[3]v]", stepSkip: "SKIP of %[2]v by %[1]v",
	stepTimeout: "SKIP of %[3]v", stepAbort: "TIMEOUT of %[3]v", stepMove: "MOVE to the rack of %[1]v: %[3]v", stepDelete: "DELETE: %[3]v", stepJoin: "JOIN of %[1]v",
	stepLeave: "LEAVE attempt of %[1]v", stepTick: "TICK to time %[3]v", stepReset: "RESET between %[1]v and %[2]v",
	stepPartition: "PARTITION between %[1]v and %[2]v", stepIsolate: "ISOLATION of %[1]v", stepCrashReflector: "CRASH of %[1]v, with the disk {%[3]v}",
	stepTimer: "TIMER of %[1]v", stepCrashSwitch: "CRASH of %[1]v", stepPause: "PAUSE from %[1]v to %[2]v: %[3]v", stepExpire: "LEASE EXPIRY of the routes from %[2]v to %[1]v",
	stepRepeat: "REPEAT of the first deletion at %[1]v",
}

// DescribeStep implements Model. It also lists the tables that the step has changed.
func (f *Fabric) DescribeStep(before, after *State, step Step) string {
	var detail any = after.vm.version
	switch step.kind {
	case stepDeliver:
		detail = f.describeMessages(f.getBatch(before, step.node, step.peer))
	case stepDelay:
		if detail = ""; step.argument > 0 {
			detail = f.describeMessages(f.getBatch(before, step.node, step.peer)[:step.argument])
		}
	case stepTimeout:
		detail = "each source that is stopped or cut off"
	case stepAbort:
		detail = "each connection without a path"
	case stepTick:
		detail = after.tick
	case stepCrashReflector:
		detail = describeDisk(&f.cache.disks.values[step.argument])
	case stepPause:
		detail = [...]string{pacingLazy: "lazy", pacingBlocked: "blocked"}[step.argument]
	default:
	}
	text := fmt.Sprintf(stepFormats[step.kind], step.node, step.peer, detail)
	for _, node := range f.nodes {
		if current := describeView(f.getView(after, node)); after.isRunning(node) && current != describeView(f.getView(before, node)) {
			text += fmt.Sprintf("  => %v {%s}", node, current)
		}
	}
	return text
}

func describeView(v *view) string {
	if v.hasTable {
		return describeDisk(&v.table)
	}
	return describeDisk(&v.table) + ", no complete table"
}

func describeDisk(d *disk) string {
	return strings.TrimSpace(getVersion(&d.record).String() + " " + describeValue(reflect.ValueOf(d.retention)))
}

func (f *Fabric) describeMessages(ids []uint32) string {
	var texts []string
	for _, id := range ids {
		message := reflect.ValueOf(f.cache.messages.values[id]).Elem()
		texts = append(texts, fmt.Sprintf("%s(%s)", message.Type().Name(), describeValue(message)))
	}
	return strings.Join(texts, " ")
}

// describeValue omits zero fields, and prints times in ticks.
func describeValue(value reflect.Value) string {
	var parts []string
	switch typed := value.Interface().(type) {
	case fabric.Address:
		return getVersion(&typed).String()
	case fabric.Timestamp:
		return fmt.Sprint(int64(time.Duration(typed-startTime).Round(tickDuration) / tickDuration))
	case fabric.RouterID:
		if typed == 0 {
			return "none"
		}
		return nodeIndex(typed - 1).String()
	case wire.SegmentDigest:
		return fmt.Sprintf("%04x", uint16(typed.Digest))
	case wire.Subscription:
		return fmt.Sprintf("%d digests", len(typed.Digests))
	case fabric.Gaps:
		return fmt.Sprint(slices.Collect(typed.All()))
	case wire.Cursor:
		return fmt.Sprintf("%d/%d", typed.Index, typed.OfferedCount)
	}
	switch value.Kind() {
	case reflect.Slice:
		for index := range value.Len() {
			parts = append(parts, describeValue(value.Index(index)))
		}
		return strings.Join(parts, ",")
	case reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if text := describeValue(fieldValue); text == "true" {
				parts = append(parts, field.Name)
			} else if text != "" && !fieldValue.IsZero() {
				parts = append(parts, field.Name+"="+text)
			}
		}
		return strings.Join(parts, " ")
	default:
		return fmt.Sprint(value.Interface())
	}
}
