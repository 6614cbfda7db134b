package hook

// BeforeStoreApply is a pause point before a replica applies a group of entries.
const BeforeStoreApply Name = "before-store-apply"
