package admin

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"bilvane.example/evpn/internal/core/fabric"
)

// RetireRequest makes a reflector withdraw the addresses of Racks, and remove the attachments that
// unreachable switches have to Racks, and all those of Switches. It is refused if any of them still works.
type RetireRequest struct {
	Racks    []fabric.RackID   `json:"racks,omitempty"`
	Switches []fabric.RouterID `json:"switches,omitempty"`
	// Links adds those of Racks and Switches that the reflector has no record of, but a switch may have.
	Links []LinkID `json:"links,omitempty"`
	// KeepsAddresses removes only the attachments. A reflector that is catching up accepts it, since those may be why it waits.
	KeepsAddresses bool `json:"keep_addresses,omitempty"`
	// IsDryRun only counts.
	IsDryRun bool `json:"dry_run,omitempty"`
}

// LinkID names one attachment.
type LinkID struct {
	Rack   fabric.RackID   `json:"rack"`
	Switch fabric.RouterID `json:"switch"`
}

// RetireResult counts the records that a RetireRequest ends.
type RetireResult struct {
	AddressCount    int `json:"addresses"`
	AttachmentCount int `json:"attachments"`
}

// ForgetRequest makes a reflector withdraw an address, unless its record is later than Sequence.
type ForgetRequest struct {
	fabric.Key
	Sequence fabric.Sequence `json:"sequence"`
}

// BackupRequest asks for an archive with every address that is durable.
type BackupRequest struct {
	// IsForced takes the table as it is, even if nodes that are out of reach may have further addresses.
	IsForced bool `json:"force,omitempty"`
	// Racks lists every rack of the fabric, if the client knows them.
	Racks []fabric.RackID `json:"racks,omitempty"`
}

// The operations that repair and upgrade a fabric.
const (
	Retire        Operation[RetireRequest, RetireResult] = "/v1/retire"
	ForgetAddress Operation[ForgetRequest, Empty]        = "/v1/forget"
	// RestartProcess makes a node stop after its response, and execute the binary at its path again.
	RestartProcess Operation[Empty, Empty] = "/v1/restart"

	backupPath = "/v1/backup"
)

// HandleBackup serves the archive that write produces. An error after its first byte aborts the connection,
// so that a client cannot take a part for the whole.
func (server *Server) HandleBackup(write func(context.Context, BackupRequest, io.Writer) error) {
	server.mux.HandleFunc("POST "+backupPath, func(writer http.ResponseWriter, httpRequest *http.Request) {
		request, isValid := readRequest[BackupRequest](writer, httpRequest, maxInstallSize)
		if !isValid {
			return
		}
		output := &responseOutput{writer: writer}
		var err error
		runHandler(httpRequest.Context(), func() { err = write(httpRequest.Context(), request, output) })
		switch {
		case err != nil && output.isStarted:
			server.logger.Warn("backup aborted", "error", err)
			panic(http.ErrAbortHandler)
		case err != nil:
			http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
		}
	})
}

type responseOutput struct {
	writer    http.ResponseWriter
	isStarted bool
}

func (output *responseOutput) Write(data []byte) (int, error) {
	output.isStarted = true
	// A client that has stopped reading would prevent every later backup.
	controller := http.NewResponseController(output.writer)
	if err := controller.SetWriteDeadline(time.Now().Add(readTimeout)); err != nil {
		return 0, err
	}
	count, err := output.writer.Write(data)
	return count, errors.Join(err, controller.SetWriteDeadline(time.Time{}))
}

// CopyBackup writes an archive of a reflector's store to output.
func (client *Client) CopyBackup(ctx context.Context, request BackupRequest, output io.Writer) error {
	return client.copyResponse(ctx, backupPath, request, output)
}
