treecast_add_module(net treecast_base)
target_link_libraries(treecast_net PUBLIC uring)
