module blackbox
go 1.26
