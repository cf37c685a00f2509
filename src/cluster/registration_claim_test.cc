#include "cluster/registration_claim.h"

#include "base/test_support.h"

namespace sivf {
namespace {

TEST(RegistrationClaimTest, EqualAddressOnAnotherMachineAwaitsTheLease) {
  proto::NodeRegistration own;
  own.set_rpc_address("node:7401");
  own.set_instance_id(1);
  for (const bool is_same_machine : {true, false}) {
    proto::NodeRegistration stored = own;
    stored.set_instance_id(is_same_machine ? 1 : 2);
    stored.set_generation(1);
    RegistrationClaim claim(own, /*incarnation_id=*/7);
    ASSERT_OK(claim.HandleStoredRegistration(stored, /*is_live=*/true,
                                             /*saved_generation=*/1));
    EXPECT_EQ(claim.IsClaimed(), is_same_machine);
    ASSERT_OK(claim.HandleStoredRegistration(stored, /*is_live=*/false,
                                             /*saved_generation=*/1));
    EXPECT_TRUE(claim.IsEffective());
    EXPECT_FALSE(claim.IsReplacement());
  }
}

}  // namespace
}  // namespace sivf
