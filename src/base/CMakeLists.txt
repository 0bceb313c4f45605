treecast_add_module(base fmt::fmt Threads::Threads)
