treecast_add_module(topology treecast_base csv unistring)
