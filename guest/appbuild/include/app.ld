/* An application's addresses, as package guest/appabi gives them. The image's constants are .rodata and then .data.
   Storage has a copy of them at 0x08000000, so .data lies as far past that as it does in the constants. */
ENTRY(_start)
SECTIONS {
	.text 0x10000 : { KEEP(*(.text.start)) *(.text .text.*) }
	.rodata 0x100000 : { *(.rodata .rodata.* .srodata .srodata.*) }
	. = 0x08000000 + SIZEOF(.rodata);
	.data : { *(.data .data.* .sdata .sdata.*) }
	.bss : { *(.bss .bss.* .sbss .sbss.* COMMON) }
	ASSERT(. <= 0x0A000000, "the global variables are too large: they may take 32 MiB")
	.init_array : { KEEP(*(.preinit_array .init_array* .fini_array* .ctors* .dtors*)) }
	ASSERT(SIZEOF(.init_array) == 0, "the kernel runs no constructors or destructors; do their work in on_call")
	/DISCARD/ : { *(.eh_frame .eh_frame_hdr) }
}
