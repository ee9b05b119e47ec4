#include "textflag.h"

// func sumBlocksAVX2(data []byte) uint64
TEXT ·sumBlocksAVX2(SB), NOSPLIT, $0-32
	MOVQ data_base+0(FP), SI
	MOVQ data_len+8(FP), CX

	// Y0 sums the low and Y1 the high halves of the 64-bit words, which Y2 masks.
	VPXOR    Y0, Y0, Y0
	VPXOR    Y1, Y1, Y1
	VPCMPEQD Y2, Y2, Y2
	VPSRLQ   $32, Y2, Y2

block:
	VMOVDQU (SI), Y3
	VMOVDQU 32(SI), Y4
	VPSRLQ  $32, Y3, Y5
	VPSRLQ  $32, Y4, Y6
	VPAND   Y2, Y3, Y3
	VPAND   Y2, Y4, Y4
	VPADDQ  Y4, Y3, Y3
	VPADDQ  Y6, Y5, Y5
	VPADDQ  Y3, Y0, Y0
	VPADDQ  Y5, Y1, Y1
	ADDQ    $64, SI
	SUBQ    $64, CX
	JNE     block

	VPADDQ       Y1, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPADDQ       X1, X0, X0
	VPSRLDQ      $8, X0, X1
	VPADDQ       X1, X0, X0
	VMOVQ        X0, AX
	VZEROUPPER
	MOVQ         AX, ret+24(FP)
	RET
