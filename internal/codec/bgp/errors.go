package bgp

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strconv"
)

// ErrorCode is a NOTIFICATION's error code in the upper byte and its subcode in the lower.
type ErrorCode uint16

// The codes that this implementation sends or acts on.
const (
	ErrorNotSynchronized       ErrorCode = 0x0101
	ErrorBadLength             ErrorCode = 0x0102
	ErrorBadType               ErrorCode = 0x0103
	ErrorMalformedOpen         ErrorCode = 0x0200
	ErrorUnsupportedVersion    ErrorCode = 0x0201
	ErrorBadPeerAS             ErrorCode = 0x0202
	ErrorBadIdentifier         ErrorCode = 0x0203
	ErrorUnsupportedParameter  ErrorCode = 0x0204
	ErrorBadHoldTime           ErrorCode = 0x0206
	ErrorUnsupportedCapability ErrorCode = 0x0207
	ErrorMalformedAttributes   ErrorCode = 0x0301
	ErrorOptionalAttribute     ErrorCode = 0x0309
	ErrorInvalidNetwork        ErrorCode = 0x030a
	ErrorHoldTimerExpired      ErrorCode = 0x0400
	ErrorUnexpectedMessage     ErrorCode = 0x0500
	CeaseMaxPrefixes           ErrorCode = 0x0601
	CeaseShutdown              ErrorCode = 0x0602
	CeaseDeconfigured          ErrorCode = 0x0603
	CeaseReset                 ErrorCode = 0x0604
	CeaseRejected              ErrorCode = 0x0605
	CeaseCollision             ErrorCode = 0x0607
	CeaseOutOfResources        ErrorCode = 0x0608
	CeaseHardReset             ErrorCode = 0x0609
	CeaseBFDDown               ErrorCode = 0x060a
	ErrorRefreshLength         ErrorCode = 0x0701
	ErrorSendHoldTimerExpired  ErrorCode = 0x0800
)

var errorClassNames = [...]string{
	"unknown error", "message header error", "OPEN message error", "UPDATE message error", "hold timer expired",
	"state machine error", "cease", "ROUTE-REFRESH message error", "send hold timer expired",
}

// IsOpenError reports whether code rejects an OPEN message.
func (code ErrorCode) IsOpenError() bool { return code>>8 == ErrorMalformedOpen>>8 }

func (code ErrorCode) String() string {
	name := errorClassNames[0]
	if int(code>>8) < len(errorClassNames) {
		name = errorClassNames[code>>8]
	}
	return fmt.Sprintf("%s (%d/%d)", name, uint8(code>>8), uint8(code))
}

// Notification is a NOTIFICATION message, and the type of every error that resets a session.
type Notification struct { //nolint:errname // It is named after the BGP message.
	Code ErrorCode
	Data []byte
	// Reason is for logs. It is sent only as a shutdown communication (RFC 9003).
	Reason string
}

// NewNotification formats the reason with fmt.Sprintf.
func NewNotification(code ErrorCode, format string, arguments ...any) *Notification {
	return &Notification{Code: code, Reason: fmt.Sprintf(format, arguments...)}
}

// WithData sets Data to a copy of data and returns notification.
func (notification *Notification) WithData(data ...byte) *Notification {
	notification.Data = bytes.Clone(data)
	return notification
}

// ConvertToHardReset encapsulates a local notification after which the session is not expected to return, so
// that neither side retains routes (RFC 8538 section 5.1). It returns any other, or nil, unchanged.
func (notification *Notification) ConvertToHardReset() *Notification {
	if notification == nil || notification.Code < CeaseMaxPrefixes || notification.Code > CeaseDeconfigured {
		return notification
	}
	return &Notification{Code: CeaseHardReset, Data: notification.AppendTo(nil)[HeaderLength:], Reason: notification.Reason}
}

func (notification *Notification) Error() string {
	if notification.Reason == "" {
		return notification.Code.String()
	}
	return notification.Code.String() + ": " + notification.Reason
}

func (code ErrorCode) hasCommunication() bool { return code == CeaseShutdown || code == CeaseReset }

// ParseNotification parses a message body. The result does not refer to body.
func ParseNotification(body []byte) *Notification {
	if len(body) < 2 {
		return &Notification{Reason: "truncated NOTIFICATION"}
	}
	notification := &Notification{Code: ErrorCode(binary.BigEndian.Uint16(body)), Data: bytes.Clone(body[2:])}
	if data := notification.Data; notification.Code.hasCommunication() && len(data) > 1 && int(data[0]) == len(data)-1 {
		notification.Reason = strconv.Quote(string(data[1:]))
	}
	return notification
}

// AppendTo appends the whole message.
func (notification *Notification) AppendTo(buffer []byte) []byte {
	const maxCommunicationLength = 128
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint16(BeginMessage(buffer, TypeNotification), uint16(notification.Code))
	switch reason := notification.Reason; {
	case len(notification.Data) > 0:
		buffer = append(buffer, notification.Data[:min(len(notification.Data), MaxLength-HeaderLength-2)]...)
	case notification.Code.hasCommunication() && reason != "" && len(reason) <= maxCommunicationLength:
		buffer = append(append(buffer, byte(len(reason))), reason...)
	}
	EndMessage(buffer[start:])
	return buffer
}

// WithdrawError reports routes that are invalid but could be delimited, so the session continues
// and a standard speaker treats them as withdrawn (RFC 7606 section 2).
type WithdrawError string

func (reason WithdrawError) Error() string { return string(reason) }
