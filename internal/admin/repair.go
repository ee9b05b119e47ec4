package admin

import (
	"context"
	"io"
	"net/http"

	"bilvane.example/evpn/internal/fabric"
)

// RetireRequest makes a reflector withdraw the addresses of Racks, and remove the attachments that
// unreachable switches have to Racks, and all those of Switches. It is refused if any of them still works.
type RetireRequest struct {
	Racks    []fabric.RackID   `json:"racks,omitempty"`
	Switches []fabric.RouterID `json:"switches,omitempty"`
	// IsDryRun only counts.
	IsDryRun bool `json:"dry_run,omitempty"`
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
func (server *Server) HandleBackup(write func(io.Writer) error) {
	server.mux.HandleFunc("POST "+backupPath, func(writer http.ResponseWriter, _ *http.Request) {
		output := &responseOutput{Writer: writer}
		switch err := write(output); {
		case err != nil && output.isStarted:
			server.logger.Warn("backup aborted", "error", err)
			panic(http.ErrAbortHandler)
		case err != nil:
			http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
		}
	})
}

type responseOutput struct {
	io.Writer
	isStarted bool
}

func (output *responseOutput) Write(data []byte) (int, error) {
	output.isStarted = true
	return output.Writer.Write(data)
}

// CopyBackup writes an archive of a reflector's store to output.
func (client *Client) CopyBackup(ctx context.Context, output io.Writer) error {
	return client.copyResponse(ctx, backupPath, Empty{}, output)
}
