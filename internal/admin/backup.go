package admin

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"bilvane.example/evpn/api"
)

// HandleBackup serves the archive that write produces. An error after its first byte aborts the connection,
// so that a client cannot take a part for the whole.
func (server *Server) HandleBackup(write func(context.Context, api.BackupRequest, io.Writer) error) {
	server.mux.HandleFunc("POST "+api.BackupPath, func(writer http.ResponseWriter, httpRequest *http.Request) {
		request, isValid := readRequest[api.BackupRequest](writer, httpRequest, maxInstallSize)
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
			writeError(writer, httpRequest, err)
		}
	})
}

type responseOutput struct {
	writer    http.ResponseWriter
	isStarted bool
}

func (output *responseOutput) Write(data []byte) (int, error) {
	output.isStarted = true
	// A client that has stopped reading would prevent every later backup, or hold a stream.
	controller := http.NewResponseController(output.writer)
	if err := controller.SetWriteDeadline(time.Now().Add(readTimeout)); err != nil {
		return 0, err
	}
	count, err := output.writer.Write(data)
	return count, errors.Join(err, controller.Flush(), controller.SetWriteDeadline(time.Time{}))
}
