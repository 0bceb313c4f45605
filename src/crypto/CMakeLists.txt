find_package(OpenSSL 3 REQUIRED)
treecast_add_module(crypto treecast_base OpenSSL::Crypto sodium)

# The sources select IPsec-MB with the same condition, __x86_64__.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  target_link_libraries(treecast_crypto PUBLIC IPSec_MB)
endif()
