# A host with a /32 address and an on-link route overfills its neighbour table

- **Status:** fixed
- **Found by:** a check of assumptions about the kernel, by a model
- **Symptom:** With 1,500 members of the subnet powered off, `doctor` held 1,500 unresolved entries and gave no warning, although it assumes
  a table of 1,024. With the fix it holds 767 and warns, as with a /16 address.
- **Cause:** A member counted as on-link if it was in the prefix of one of the host's addresses. The kernel decides by the route.
- **Fix:** `RouteTable` asks the kernel for each address's route. The member is on-link if that has no gateway, and its interface resolves addresses.
  Dumping the routes once was not tried: it would repeat the kernel's policy rules, and a host that runs BGP has very many.
- **Cost:** Up to four system calls for each member at the start, and for each message to a silent peer.
- **Test:** `tests/unit/net/route_table_test.cpp`, and `test_doctor_is_right_with_2000_dead_neighbours_on_a_default_kernel`. No test uses a VRF.
