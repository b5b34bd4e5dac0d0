nightjar_module(master nightjar_table absl::str_format)
file(GLOB parts CONFIGURE_DEPENDS */*.cc */*.h)
target_sources(nightjar_master PRIVATE ${parts})
